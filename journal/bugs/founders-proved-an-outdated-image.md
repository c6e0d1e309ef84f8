# Replicas with their first images proved an outdated log

- **Found by** reading, in an independent model-run test of another rule. A second test showed it on real processes, also with 0.7.0.
- **Symptom.** All replicas returned to their images from `init`, started, and stopped before an election. One then got a later image that lacked a grant. It won, and granted that lock again at once, mostly with a lower token.
- **Cause.** Logs without an entry count as a new, proven group. Their markers then served as proofs and as proven votes for a longer log.
- **Partial fix.** A member without an entry gives no proof in a round. The models have no founders, so only the simulator covers this.
- **Undone.** A second guard made such a member's vote for a longer log unproven. An independent model-run test then lost a group's locks with ordinary faults: a founder that was cut off from its start, and a killed leader. It also still got two holders, in 4 of 6 attempts, when the founders stopped just after their election, at index 2 or 3. [That case](../../docs/known-issues/outdated-image-beside-init-images-gives-one-holder.md) is open.
- **Untried.** A reply or a marker of a log without a lineage should prove no log that has one.
- **Cost.** A founder that has never received an entry no longer helps to prove its group's log. While one is in that state, another member's reboot can therefore cost a recovery's wait.
- **Still open.** If a founder wins instead, [the two logs can share a term](../../docs/known-issues/outdated-image-follows-a-new-log.md). A random timeline for each founding would prevent that, and was not tried.
- **Tests.** The scenarios `outdated-image-beside-init-images`, `outdated-image-with-founding-marker` and `two-outdated-images-beside-init-image`.
