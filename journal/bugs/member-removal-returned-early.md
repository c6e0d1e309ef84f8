# `member remove` returned while the node still voted

**Found by** an independent model-run test of the runbook's replacement of a node.

**Symptom.** A script replaced a group's only replica, and stopped it as soon as the command returned. The group lost its leader and its locks.

**Cause.** The reply follows the change of the list of nodes. The transfer of leadership and the removal from Raft come later.
The command waited only for the terms of leases, and the leader's status already omitted the node.

**Fix.** The status lists a node as a voter for as long as Raft counts its vote. The command waits until the leader's status omits it.

**Cost.** A removal that cannot take effect yet makes the command wait or time out. A leader of release 0.5.0 still omits the node early.

**Tests.** `TestStatusListsRemovedNodeWhileItVotes` and `TestOperatorCommandsWaitForTheOutcome`.
