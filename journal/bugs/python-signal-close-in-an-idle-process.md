# Under gevent and eventlet, a signal handler's close failed in an idle process

- **Found by** an independent model-run test of [the earlier fix](python-signal-close-in-a-greenlet.md), with a timer's signal while every greenlet slept.
- **Symptom.** The close hung under gevent, raised `AssertionError` under eventlet, or stopped the client's loop with `RuntimeError`.
- **Cause.** The handler ran in the hub or in the client's own greenlet. The close waited there for the loop that it blocked.
- **Fix.** In those two places, the close of a client, a session or an elector only schedules its steps.
- **Cost.** That close finishes after the handler returns.
- **What remains.** [Other calls](../../docs/known-issues/release-in-a-signal-handler-of-an-idle-process.md) need a result, which cannot arrive before the handler returns.
- **Test.** `test_close_in_a_signal_handler_of_an_idle_process`.
