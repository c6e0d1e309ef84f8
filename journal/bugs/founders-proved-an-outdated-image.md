# Replicas with their first images proved an outdated log

- **Found by** reading, in an independent model-run test of another rule. A second test showed it on real processes, also with 0.7.0.
- **Symptom.** All replicas returned to their images from `init`, started, and stopped before an election. One then got a later image that lacked a grant. It won, and granted that lock again at once, mostly with a lower token.
- **Cause.** Logs without an entry count as a new, proven group. Their markers then served as proofs and as proven votes for a longer log.
- **Fix.** A member without an entry gives no proof in a round, and its vote for a longer log is unproven. The models have no founders, so only the simulator covers this.
- **Cost.** A founder that has never received an entry no longer helps to prove its group's log. A failure in a new group's first moments can therefore cost a recovery's wait.
- **Still open.** If a founder wins instead, [the two logs can share a term](../../docs/known-issues/outdated-image-follows-a-new-log.md). A random timeline for each founding would prevent that, and was not tried.
- **Tests.** The scenarios `outdated-image-beside-init-images`, `outdated-image-with-founding-marker` and `two-outdated-images-beside-init-image`.
