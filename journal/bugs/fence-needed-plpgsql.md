# The Go fence failed for a role without PL/pgSQL

An independent model-run test of the connectors revoked `USAGE` on the language `plpgsql`, as hardened databases do. Every `Advance` failed, although the holder had
the documented privileges. The guard against an enclosing transaction, which no release has, was a `DO` block. So was the statement that aborts a rejected
transaction, whose unexpected error closed the connection.

Both now fail by an invalid cast, which needs no privilege. The Java and Python fences accept any error from their abort statement, and are unchanged.

Cost: none. Test: `TestHolderNeedsNoProceduralLanguage`.
