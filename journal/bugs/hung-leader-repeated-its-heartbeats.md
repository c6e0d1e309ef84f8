# A hung leader kept its followers for a second

**Found by** a model-run review of [the repeated heartbeats](../passes-in-a-mass-expiry.md). No release had it.

**How it showed.** A temporary build blocked the leader's thread for 3 s, beside 1,000 sessions with a TTL of 1 s. The group paused for 1,207 ms, and all of them were lost.

**Cause.** Another thread repeated the last heartbeats for up to 1 s, whatever the leader's thread did. That thread answers no renewal meanwhile.

**Fix.** They are repeated only in a tick in which the actor has taken an input or read its clock, and for at most 200 ms. The same run then paused for 245 ms, and for 380 with a thread that kept reading the clock. Neither lost a session.

**Tests.** `TestPassWithoutProgressIsNotReported` and `TestRepeatedHeartbeatsLeaveTheShortestSessionTimeToRenew`.

**Cost.** A pass of over about 440 ms causes an election again, as does a thread that gets no processor for 240 ms. The longest traced pass in a mass expiry was 149 ms.
