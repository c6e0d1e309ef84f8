# The answer to a repeated acquire delivered a grant that was about to end

**Found by** an independent model-run test of failovers, on processes.

**Shown.** A leader was killed after it had committed 200 acquires, and the group had no majority for 1 s. With TTLs of 1 to 2 s, 187 of 1,599 grants reached the application with under a fifth of the TTL left.
Of those, 13 ended within 300 ms. No lock had two holders.

**Cause.** The successor answered the copies with a token and no validity. A client requests a grant again if less than a fifth of the response's validity is left, which is never true of 0.

**Fix.** The copy renews its session, and gets the validity of any other command. That needs format 7, because a replica of 0.7.0 would not record the renewal. A copy in another mode than its grant's is rejected.

| Alternative | Why not |
|---|---|
| Clients compare with the TTL | It misses the clients of 0.7.0 |
| A validity without a renewal | A faulty client that reuses a request ID would get a deadline after its session's expiry |

**Tests.** `TestCopyOfAGrantedAcquireGetsItsTokenAndAValidity`, and the others in its file.

**Cost.** If the client has died too, its session's TTL counts from the copy, as it does for an acquire that the old leader had not committed.
