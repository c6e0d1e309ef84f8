# A renewal reported an uncommitted count of notifications

- **Found by** a review of what leaves a leader that has [applied uncommitted entries](../../docs/design/early-replies.md).
- **Symptom.** If the entry was lost, the client's count stayed one too high. The loss of its next grant event would then show no gap, and it would keep waiting for a lock that it holds.
- **Cause.** The leader recorded the time of a notification when it sent the event. A disconnection and a cancellation over gRPC or HTTP raise the count without one.
- **Fix.** The table reports every increase, and the leader records the time there.
- **Test.** `TestRenewalOmitsAnUncommittedNotificationThatHasNoEvent`.
