# A flood on many ordinary connections delayed every identity

**Found by** a model-run review, in the simulator. Another identity's slowest cycle rose from 10 or 20 ms to 480 to 640.

**Cause.** Gateways classify by connection, and each connection of this flood stayed within its allowance. All its writes were sparse, so the leader logged them in their order of arrival.

**Fix.** The leader reports [dominant identities](../overload-isolation.md#dominant-identities), and gateways make their writes bulk. The slowest cycle then takes 40 to 60 ms.
The target of twice the normal time is still missed, so `TestOverloadDelaysNoOtherIdentity` remains an expected failure.

**Tests.** The simulator's `neighbor-overtakes-dominant-identity` and `handover-of-dominant-identity`, and those in `dominance_test.go`.

**Cost.** One map update for each local sparse segment in a shared group. A dominant identity's writes pass through the leader's queue.
