# A shorter delegation duration ended electors at their next loss

An independent model-run test lowered the duration below the TTL of running clients, and later paused their region. Each session's next namespace session
was rejected, so waiting acquisitions failed, and electors ended with that error.

In all four clients, a session whose TTL the cluster has accepted before now restarts its acquisitions with four fifths of the rejected TTL, until one is accepted.
Its next namespace session tries the full TTL again. The clients recognize the rejection by its message, which every release has, so no logged rule changes.

Accepting any TTL at the server was rejected, because a wrong TTL would no longer be reported. So a session that has never sent an acquisition is still rejected.
A second independent test showed that this ended a spare elector when it was first needed. So an elector that has had an assignment without campaigns reduces its TTL too.
The cost: a poll carries no TTL, so a spare whose TTL was always too long no longer reports that. An instance that campaigns at once still does.

Tests: `TestIdleElectorCampaignsAfterTheDurationFallsBelowItsTTL`, `TestElectorCampaignsAgainAfterTheDurationFallsBelowItsTTL`, the conformance scenario `ShorterDurationReducesTTL`, which gives
every client the real server's message, and `test/conformance/vectors/reduced_duration.yaml`.
