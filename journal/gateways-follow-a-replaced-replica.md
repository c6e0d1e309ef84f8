# Gateways follow a replaced replica

**Found by** an independent model-run test of recovery. Release 0.5.0 has it too.

**Symptom.** A replaced replica started from an earlier image and file, while the other nodes still listed it. After a pause of 1.5 s of the real leader, other gateways granted nothing, and their holders lost their locks.

**Cause.** The restored replica leads a timeline with a much higher term, and is not registered. A gateway that searches takes the highest term, and stays while that leader answers.

**Open.** It gives no wrong answer. A fix would mark unregistered leaders in `LeaderInfo`, and let a gateway return to a lower term. That changes the routing of every request, and was not tried.
The runbook now deletes the tables of the stopped side.

**Test.** `TestGatewaysLeaveAReplacedReplicaThatLeadsAgain` is the expected failure.
