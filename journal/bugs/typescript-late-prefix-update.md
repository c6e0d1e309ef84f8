# A TypeScript prefix watch reported a former leader as current

An independent model-run test of the clients paused the server until a watch was stale, while the consumer was slow. The next update
cleared `stale`, although its leader had been replaced 12 s earlier.

The poll stays in flight while the application handles the stale flag, and its response was delivered without a check of its age. A response
that is taken 2 s late is now stale, as the protocol requires, and the next poll clears the flag. Python already checks an update's age and polls on after an
empty response. Go cancels the poll when it reports the flag. There is no cost.

Test: `clients/typescript/test/watch.test.ts`.
