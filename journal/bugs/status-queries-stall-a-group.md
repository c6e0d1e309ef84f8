# Status queries ended another identity's locks

An independent model-run test of the operator's tools queried the replicas of a group with 4,000 namespaces through five gateways, within one identity's limits.
Each replica built a complete status for each query, on its only thread. The group had 44 elections in 50 s, and its holders lost their locks.

A gateway now sends a replica one query per 100 µs for each namespace, and its waiting queries share the next reply. No query gets a status from before its own start.
`TestStatusQueriesForOneReplicaShareAMessage` shows it.

**Rejected.** A budget at the replica. It does not know the caller's identity, so a flood would make it look dead to `status`, and to the probes before an attestation.

**Cost.** With 4,096 namespaces, a query that follows another waits up to 0.4 s.
