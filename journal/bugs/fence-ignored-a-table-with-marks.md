# The fence ignored a table that had marks

An independent model-run test of the PostgreSQL fences gave a role without rights its own `meridian_fence`, with the comment by which the lookup then
[chose the primary table](fence-stopped-by-another-role.md). The real table, from 0.5.0, had no comment. Its holders failed, and the other role's token 1 was accepted after the mark 5.

Any owner can set a comment, and a restore changes the tables' ages, so neither shows which table has the marks. The comment is gone. A table whose size is not zero now
counts for every role, and precedes empty ones. Only an empty table is ever ignored. The three fences share this SQL.

Rejected: only removing the comment, after which a restore gives the same stale write; and choosing the oldest nonempty table alone, which does so if both have rows.

Cost: another role's table that has the fence's columns and a row stops all fenced writes, as in 0.5.0, until it is truncated, dropped or merged. The lookup also waits while
such a table, even an empty one, is locked exclusively.

Test: `TestDatabaseHasOneTable`. Expected failure for the outage: `TestFenceIgnoresTheTableOfARoleWithoutRights`.
