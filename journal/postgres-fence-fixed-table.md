# The PostgreSQL fence uses one fixed table

## Problem

Up to 0.6.0, each check searched the catalog for tables named `meridian_fence`. Three rounds of patches ranked them by age, size and
privileges, and four faults remained:

- Another role's table with one row stopped every fenced write.
- A lock on such a table, even an empty one, blocked every fenced write.
- If that table was the only one and was granted to `PUBLIC`, `CreateTable` adopted it. After its owner emptied it, token 5 passed after token 6.
- If it was in `public`, the merge that the error advised dropped the real table.

Nothing in the catalog says which table is ours, so no ranking could be right.

## Options

| Option | Assessment |
|---|---|
| A table name as a parameter | Two holders with different settings accept each other's stale tokens |
| `meridian.meridian_fence`, and nothing else | A role with the database's `CREATE` privilege, or one that is itself named `meridian`, can create the schema first |
| **The fixed name, with owners checked by `CreateTable`** | Chosen. A check is one statement instead of two |
| Owners checked by every `Check` too | A holder cannot tell a migration role from any other role, so it would reject the usual deployment |
| Moving the older table automatically | It would adopt another role's table again. An operator reads the owner in the error, and decides |

The accepted owners are the caller, the database's owner and superusers. "Any role of which the caller is a member" was rejected, because a
superuser is a member of every role, and administrators are the ones who run migrations.

Once the fixed table exists, another role's table is ignored even by `CreateTable`, which applications call at each start. A used table of an
accepted owner is not: restoring a dump of 0.6.0 into a prepared database would otherwise drop its marks silently.

The statement also fixes its own `search_path`. Before, a function in `public` could replace a built-in one and run as the administrator.

## Costs

- One migration. Holders of 0.6.0 find the moved table; `TestUpgradeKeepsEveryMark` runs their statements beside the new ones.
- The first `CreateTable` needs the database's `CREATE` privilege, and another role's older table blocks it until that table is renamed.
- A holder that calls `CreateTable` on a table of an ordinary migration role now gets an error. It need not call it.
