# A released `Acquire` took its lock again through a delayed copy

An independent model-run test of recorded histories stalled the connection of a session that held one lock and awaited another. After its deadline, the client restarted the acquisition,
got the lock and released it. The stalled request then arrived, and the ended session held the lock under a second token for 1.22 TTLs.

The restart had omitted its `CANCEL` for every group, because [a 0.5.0 group counts it as a renewal](restart-renewed-ended-session.md) of the lost locks. All four clients now send it with
incarnation 2^63 - 1. From format version 5 on, that matches the session; an earlier group rejects it without effect, and keeps this bug until its upgrade.

Tests: `TestCancelWithAnyIncarnationRenewsInNoVersion`, and the second vector of `test/conformance/vectors/restarted_tries.yaml`.
