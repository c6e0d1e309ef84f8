# A recreated namespace reported the crashed set of the deleted one

- **Found by** an independent model-run test of the [retraction of sets](crashed-set-forgotten.md).
- **Symptom.** After a namespace was deleted and created in another group, `status` reported leaderless elections that it never had.
- **Cause.** The owner treated a deletion as a move, so other groups kept their entries, which name only the namespace.
- **Fix.** The owner retracts its sets before it freezes the namespace for a deletion. If that message is lost, each group drops them within 17 s of their last announcement, provided that the namespace is still absent.
- **Cost.** None.
- **Tests.** `TestDeletionRetractsItsSets` and `TestRecreatedNamespaceInheritsNoSet`.
