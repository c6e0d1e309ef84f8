# A role with no right on the fence stopped all fenced writes

An independent model-run test of the connectors let another role create a table named `meridian_fence` in its own schema. Every check then failed,
because the lookup counted every table of that name.

It now ignores a table without the fence's columns, and a later table that the caller cannot write and whose owner cannot write the oldest. The oldest
counts for every role, so two roles never use different tables.

A table with the fence's columns still stops a holder that can write it, such as a superuser, and one that is older stops all. Ignoring those would
let a role replace the real marks by renaming an old table of its own. An outage is the lesser harm; `CreateTable` as a superuser ends it.

Cost: the lookup also reads `pg_attribute`.

Test: `TestDatabaseHasOneTable`.
