# The blocking Python client hung in signal handlers and forked children

An independent model-run test of the clients found that `client.close()` in a SIGTERM handler could deadlock. The handler interrupted
`is_valid()` under the deadline's mutex, and waited for the client's thread, which needed that mutex. `threading.Event` has the same problem,
and a call that the handler interrupted could wait for a loop that had stopped.

The client now shares no mutex with its thread. A reader that sees the deadline pass sets a flag that is never cleared. Waits use one
`SimpleQueue` each, which is reentrant. A call whose loop has exited raises `ClosedError`. An interrupted release or close still starts.

The same test found that `wait_until_ended` never returned in a forked child. It now [reads the deadline](python-stop-notices.md).
Neither change has a known cost.

Tests: `test_close_may_interrupt_any_line`, which closes the client before each line of a call in turn, and `test_forked_child_is_told_to_stop`.
