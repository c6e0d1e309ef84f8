# A slow leader discarded the confirmations of its renewals

A leader confirms its leadership with a round of heartbeats before it answers renewals, and before it renews its lease. A round failed after two election
timeouts (480 ms), and its caller started another. We found that in the [trace of an overloaded benchmark](../overloaded-benchmarks.md).

- An actor's pass receives its messages, ticks, and then takes the library's output. So the tick failed a round whose confirmation had arrived in the same pass.
  With passes of about 1 s, one leader failed every round for 5 s. Its lease fell from 11.2 to 4.6 s, and a session with 12,000 grants ended.
- Followers that all answer 480 ms late keep the leader's quorum and commit its entries, but confirmed no round.

| Option | Outcome |
|---|---|
| Take the library's output before the tick | It fixes only the first case |
| A long timeout for every member | A lagging follower would acknowledge a lease request seconds late, which delays a takeover. Not tried |
| A timeout of 10 s for a leader with other voters | Chosen. Each heartbeat repeats the pending rounds, and a failed quorum check ends them, so the retry gained nothing |

A sole voter keeps the short timeout, because no response confirms a round from before the removal of the others. No safety rule depends on a round's
age: a pause can already delay any confirmation.

`TestSlowLeaderKeepsTheConfirmationThatItHasReceived` and `TestLeaderConfirmsReadsThroughSlowFollowers` fail without the change.
By itself it did not save the benchmark's session in any of three runs, because of the [uploads](election-list-uploads.md).
