# A reentrant close kept a TypeScript client's locks

An independent model-run test of the clients called `client.close()` from an abort listener of `grant.signal`. The outer close resolved,
but the next holder waited for the expiry.

The listener ran before the session had stored the promise of its close. So the nested call waited for nothing, and destroyed the socket before
`CLOSE_SESSION` was written. The promise now exists first. An elector that a listener closes while it applies an assignment also starts no further campaign.
Go and Python run no application code inside a close. There is no cost.

Test: "a close inside an abort listener frees the lock" in `clients/typescript/test/client.test.ts`.
