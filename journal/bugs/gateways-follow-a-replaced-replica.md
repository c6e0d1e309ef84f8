# Gateways follow a replaced replica

**Found by** an independent model-run test of recovery. Release 0.5.0 has it too.

**Symptom.** A replaced replica started from an earlier image and file, while the other nodes still listed it. After a pause of 1.5 s of the real leader, other gateways granted nothing, and their holders lost their locks.

**Cause.** The restored replica leads a timeline with a much higher term, and is not registered. A gateway that searched took the highest term, and stayed while that leader answered.

**Fix.** `LeaderInfo` marks an unregistered leader. A gateway does not leave a responsive registered leader for one. While it follows one, it queries all replicas, and
accepts a registered leader of any term that answers a later query. `status` made the same choice, and reported the serving group as suspended. It now prefers a leader that is a recorded voter.

**Delay spikes.** An independent model-run test of recorded histories found that a gateway still left the registered leader after 800 ms of silence, so each spike of 2 s failed its calls.
It now stays until that leader denies that it leads, or the group is unreachable. An unregistered leader serves nothing, so this delays only errors.

**Cost.** While a leader is unregistered, each gateway queries every replica of its group twice a second. A replica of 0.5.0 sets no mark, and a gateway of 0.5.0 ignores it.

**Tests.** The scenario `gateway-beside-replaced-leader`, `TestRegisteredLeaderIsPreferredInAnyTerm` and `TestReportPrefersARecordedLeaderInAnyTerm`.
