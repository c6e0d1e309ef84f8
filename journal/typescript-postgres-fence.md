# The PostgreSQL fence for TypeScript

## Problem

TypeScript users had to copy one statement, which detects neither a savepoint, an unlogged table nor a canceled wait for replication.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| The driver | The methods of node-postgres' `Client`, as an interface | A function that sends a query, as for Redis, would accept a `Pool`, and cannot see the transaction status or a warning |
| The SQL | A copy, which `test/repository` compares with the files | A bundler would omit files that are read at run time |
| Reading the mark | As text | Applications often parse `bigint` as a number, which rounds it |
| A `query_timeout` during the abort | Close the connection | pg drops the unsent abort, and the transaction could then commit without a fence |

## Guards

Each of these was removed by hand, and `TestClients/typescript/Fence` failed: the text parsers, the abort, closing the connection, the
second check of the transaction status, and the check for a warning.

## Measurements

On a local PostgreSQL, `checkToken` took a median of 0.28 to 0.35 ms, and its statement alone 0.24 to 0.37 ms (3 alternating runs of 1,000, on 3 CPUs).
