# After a namespace move, a live election set had "no members"

- **Found by** an independent model-run test of recorded client histories.
- **Symptom.** If the namespace moved during `election-set move`, the command was rejected, and the term then ended. For half a second, `GetElectionSet` found no set, or only some members.
- **Cause.** The planner waited for the members' polls only after a leader change, and only for a set that it did not know at all. The Go client repeats the request, and returned the rejection of a repetition.
- **Fix.** For 1.5 s after a leader change or a namespace's arrival, descriptions and rejections become `RETRY`. Once a move is accepted, the client reports a rejection as an unknown outcome.
- **Cost.** Those calls wait up to 1.5 s.
- **Tests.** `TestPlannerRejectsNothingUntilMembersCanHavePolledTheNewOwner` and `TestAcceptedElectionMoveIsNeverReportedAsRejected`.
