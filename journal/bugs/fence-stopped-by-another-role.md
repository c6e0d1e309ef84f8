# A role with no right on the fence stopped all fenced writes

An independent model-run test of the connectors let another role create a table named `meridian_fence` in its own schema. Every check then failed,
because the lookup counted every table of that name.

It now ignores a table without the fence's columns, and a later table that the caller cannot write and whose owner cannot write the oldest. The oldest
counts for every role, so two roles never use different tables.

A second independent test showed two ways around that rule:

| Trigger | Fix |
|---|---|
| The other role grants `INSERT` on its table to `PUBLIC` | The table counts only if the caller could have fenced with it: `SELECT`, `INSERT`, `UPDATE`, and `USAGE` on its schema |
| A restore with `pg_dump` gives that table the lowest OID | A nonempty table precedes older empty ones. The order is still the same for every role |

A table with rows [counts for every role](fence-ignored-a-table-with-marks.md), so it stops all holders.

Also open: a table on which the holder has all four privileges, as a superuser always does, stops it. Its owner can grant them. The catalog then looks exactly as it does
after another database's real marks were imported. Each alternative is worse than the outage:

- Trusting only some owners ignores such imported marks, so a stale write commits.
- Raising the mark in every table runs the other role's triggers with the holder's privileges. That role can also lock its table, or store the highest token.

Cost: the lookup also reads `pg_attribute` and the tables' sizes.

Test: `TestDatabaseHasOneTable`. Expected failure: `TestFenceIgnoresTheTableOfARoleWithoutRights`.
