# tooz's `stop()` in a green signal handler kept its locks

- **Found by** an independent model-run test of the clients.
- **Symptom.** It raised an exception in the main greenlet, and the client kept renewing.
- **Cause.** It waited on a condition in the hub.
- **Fix.** There it only closes the client, which leaves the locks to expire.
- **Test.** `test_stop_in_a_green_signal_handler_ends_the_renewals`.
