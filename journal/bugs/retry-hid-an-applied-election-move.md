# A repetition could report an applied move of an election as rejected

- **Found by** reading, after [a similar bug](wait-for-a-takeover-hid-outcomes.md) in the gateway. It was not run on processes.
- **Symptom.** `MoveElection` fails with `ErrFailedPrecondition`, although it has stopped the leader's work. The successor must leave between two copies of the request.
- **Cause.** The client took `RETRY` as proof that a move had no effect, which the protocol does not promise. An owner replaces an applied move's response with it if it is taken over while that response waits for the
  secondary, or has no lease yet. A gateway also retransmitted moves without the client's knowledge.
- **Fix.** The client's special case is deleted, so only the response to the first copy can reject a move. A gateway answers a move with `RETRY` before it retransmits its batch.
- **Rejected.** Answering `UNAVAILABLE` at each such place in the owner leaves a new leader's `RETRY` to a copy that its predecessor has applied.
- **Cost.** Just after a change of leader or owner, a move to an absent successor reports an unknown outcome, with the rejection's text. The first retransmission of a batch of reads decodes it.
- **Tests.** `TestElectionMoveIsRejectedOnlyByItsFirstResponse`, `TestClientLearnsOfTheRetransmissionOfAnElectionMove`.
