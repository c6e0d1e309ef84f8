# One trust set, and no request before a peer's revocation list

**Problem.** Trust and revocation were separate checks, and revocation saw only what the peer presented. A listed root locked out Python and
TypeScript, whose OpenSSL appends it, but not Go and Java. A node that was down during a revocation served that certificate for up to 5 s.

**Trust set.** All five verifiers now check the verified chain, and the issuers of its authority in the CA file.

| Language | Verified chain | Note |
|---|---|---|
| Go | `Verify` returns all paths; one clean path suffices | The list grows at run time, so the pool is not filtered |
| Java | A `PKIXCertPathChecker` | It never sees the anchor, so the anchors are filtered, and checked again after a handshake |
| Python | `get_verified_chain` | Issuers in the file match by name and key ID, because the standard library checks no signature |
| TypeScript | None | Node links presented certificates by name, so an expired copy of a revoked intermediate could hide it. Each link is verified again |

Filtering the pool alone is not enough: a client keeps its previous credentials after a failed load, and an empty trust set is a failed load.
An earlier attempt was undone because 0.5.0 could list the root by mistake. A process now fails with that line's number.

**The list in the handshake.** The hello is limited to 4 KiB on old nodes, so it has only a flag, and each list is one further frame. That adds no round trip.
A node admits no client before the first list. An earlier entry rejected this because "an isolated region could not restart its gateways", but any peer of that
region suffices. The cost is that a node which has reached no peer since its start gives no `status` and no metrics.

- Rejecting at once failed clients that connected just after a start. A connection now waits for up to 2 s.
- A sole voter or replica can serve alone, and cannot tell a split from a missed revocation. It waits for 1.5 s.
- A peer of 0.6.0 announces only every 5 s, and never an empty list after its first minute. Waiting would add over 5 s to the first restart of a rolling upgrade,
  which loses locks behind a single gateway. So its handshake counts as a list, and the old window lasts until the upgrade ends.

**TLS failures.** Electors and calls that wait for availability now outlast them. Deleting the count of eight passes was the plan, but it stays for the first
connect and for other calls. Without it, either one invalid gateway behind a load balancer ends a queued acquisition, or a revoked client waits for ever without an error.
