# A stack overflow in `isValid()` ended every grant of a Java client

An independent model-run test of the clients checked a grant at each level of a recursion, and caught the `StackOverflowError`. The grant of another session ended.

The check took the client's mutex, under which any `Error` resets the client. It now reads volatile fields, and takes the mutex only once the grant has ended.
An overflow in a call that changes state still resets the client, because the change may be incomplete.

Test: `stackOverflowInValidityCheckEndsNoGrant`.
