# The Redis fence trusted an empty server, and its advice emptied one

An independent model-run test followed the error "appendonly must be yes in the configuration file" on a server with only a snapshot. The restart discarded every key, and a stale token then passed.
So did one after an empty replacement, a flush with a restart, and `SWAPDB`. A flush of another database rejected every new lock.

The script read flushes from `INFO commandstats`, which covers all databases and ends with the process. Unlike the SQL and S3 fences, it had no set-up whose absence fails.
A missing mark now needs the key `meridian:fence:`, which the operator sets once. The error advises `CONFIG SET` before the file.
A cluster keeps the earlier test, because no key is in every slot. Setting the key automatically beside an existing mark was rejected: a holder with the opt-out can write that mark after a flush.

Tests: `TestFlushAdmitsNoStaleHolder`, `TestFlushOfAnotherDatabaseRejectsNoHolder`, and one in each other language.
Cost: one command in the set-up.
