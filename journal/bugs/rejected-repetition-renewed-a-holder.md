# A gateway's rejected repetition of an acquire renewed a holder

**Found by** an independent model-run test of the core, as a lead from reading the code. A unit test confirmed it.

**Shown.** A paused gRPC or HTTP caller held one lock, and had an open call for another. While that waiter was suspended behind many offers, the gateway's
repetitions got `RETRY`, and each renewed the session. The held lock thus outlasted its TTL for as long as the offers did. The `NOT_HELD` of an ended acquisition renewed it once.

**Cause.** `currentRules.acquire` counted every rejection as a renewal, before it asked whether the gateway had sent the request by itself.

**Fix.** Only a grant renews a holder through such a repetition. The rule starts with format 7, because an earlier leader tells `VALIDATE_TOKEN` a validity that relies on its followers' record of that renewal.

**Tests.** `TestRepetitionBehindOffersRenewsNoHolder` and `TestRejectedRepetitionOfAGatewayRenewsNoHolder`. Both failed before.
