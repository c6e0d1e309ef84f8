# Stale writes committed despite the PostgreSQL fence

Independent model-run tests of the clients and connectors showed each of these.

| Trigger | Cause | Fix |
|---|---|---|
| The manual's example, with grants of `[a, b]` and `[b, a]` | `path` was the first lock | In Python and Java, `path` fails for several locks, and `paths` lists them. A joined or sorted name would have silently changed the key of stored marks |
| A non-ASCII name in a LATIN1 database | pgx sends UTF-8 whatever `client_encoding` is, so Go had its own row | Go fences the converted name and also its earlier key, so stored marks and 0.5.0 holders stay covered |
| `Advance` inside a transaction | It committed that transaction, whose later statements ran unfenced | It and `CreateTable` refuse. The server checks too, for a wrapped connection |
| A swallowed failure in a savepoint, or with pgjdbc's `autosave` | A rollback to the savepoint revived the transaction | All three fences run `ROLLBACK AND CHAIN` before they abort it. Go closes the connection if that fails |
| A merge into an unlogged table, and a crash | The choice of the table ignored its persistence | A merge keeps a logged, ordinary table, or fails |
| Python with autocommit in a pipeline | Pending results hid that there was no transaction | It syncs the pipeline first |
| A `float` token in Python | It was rounded | It is rejected |

The first reproduction now ends with the refusal of `path`. A copy that asserts the refusal and uses `paths` rejects the stale write.

Costs: programs that read `path` of several locks must change. In Go, a non-ASCII name on a connection that is not UTF8 takes seven more round trips,
and a failed `Check` one more. A 0.5.0 Go holder still does not exclude Java and Python holders of such a name.

Tests: `TestFencing`, `TestLockNameHasOneMarkInEveryEncoding` and `TestDatabaseHasOneTable`; `Fence` of the conformance suite; `test_grant_paths.py` and `GrantPathsTest`.

## Two cases that the first fix missed

An independent model-run test of the fix found both, and the conformance suite's `Fence` cases show them.

- With `client_encoding` SQL_ASCII, Python stored a second mark for a non-ASCII name in a LATIN1 database. Supporting that encoding had opened this. Such a name is rejected.
- After the statement `BEGIN` in auto-commit mode, Java's failed check left the transaction usable, and `advanceMark` committed it. The first now aborts it, and the second is rejected.
