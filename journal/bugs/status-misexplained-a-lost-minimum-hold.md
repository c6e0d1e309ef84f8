# `status` misexplained the wait for a minimum hold after a takeover

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** It said that the lock was free, or that its waiter acquired several locks.
- **Cause.** The diagnosis took every free lock with a waiter as reserved, and no report had the table's age.
- **Fix.** The leader reports that age while a lost hold may last, and the diagnosis of a free lock names it. A lock with only suspended waiters has its own code.
- **Tests.** The scenario `diagnosis-of-deferred-waiter`.
