# A node stayed excluded after its revocation was undone

An independent model-run test of the [stored revocations](revocations-across-restarts.md) listed a node's serial number on that node first, and then followed the
procedure for undoing it. The peers had stored the node's list. Only a new announcement could replace that list, and the list rejected the node's connections at every start.

A node now deletes the stored list of any peer whose certificate is revoked. The serial numbers still apply until the process exits, and stay stored if an
unrevoked peer announces them. Omitting only the sender's own number would have left the rest of its list permanent. `TestListOfARevokedPeerIsNotStored` shows it.

**Cost.** A revocation that only a revoked node lists does not outlast a restart. A revoked node receives no announcements, so like a node that was down, it keeps the lists that it had stored.

## A node that was down never withdrew its list

An independent model-run test of the operator's tools removed the line while one node was down. That node then knew no revocation, so it announced nothing, and its peers
loaded its earlier list at every start. A node now announces even an empty list during its first minute: `TestRestartedNodeWithdrawsItsEarlierList`.
