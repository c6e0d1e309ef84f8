# Remote holders did not outlast four fifths of their TTL

An independent model-run test cut an owner off for 7.9 s. Of 60 holders that were 330 ms away, 8 to 22 lost their locks with the default TTL. So did 7 with a TTL of 60 s, in a cut of 47 s.

**Cause.** A renewal at every fifth of the TTL left nothing for the round trips before and after the cut. After a rejection, a TTL of 60 s also waited up to 3 s.

**Fix.** All four clients renew at every eighth of the TTL while each of a namespace session's round trips has been 50 ms or more, and retry a rejected renewal within 500 ms.
The shortest round trip decides, because the latest would add renewals to an overload. A first version measured only renewals, and lost 3 of 60 young sessions with the long TTL.

**Cost.** Remote sessions send 60% more renewals. Local ones send as many as before.

**Open.** With a TTL of 3 s, two such round trips exceed the 600 ms that the manual's 2.4 s leave, at any rate of renewals. The manual now subtracts them.
A session that has had a short round trip keeps the lower rate, even after a move. It can fall short of four fifths by a hundredth of the TTL plus the time to resume.

**Tests.** `interruption_test.go` in `clientcore`, and the conformance check `RemoteOwnerIsRenewedMoreOften`.
