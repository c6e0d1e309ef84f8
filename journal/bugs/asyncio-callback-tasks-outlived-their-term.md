# A task from a callback of the event loop outlived its term

- **Found by** an independent model-run test of the release rule.
- **Symptom.** The connection handlers of a server that `lead` had started worked beside the successor, with no end. So did tasks from `call_later`, done callbacks and `run_coroutine_threadsafe`.
- **Cause.** The task factory was set only during a step of the term's tasks.
- **Fix.** Each step sets a context variable, which asyncio passes to the callbacks that the step registers. The factory stays, reads that variable, and is set again around each step if the application has replaced it.
  A task that such a callback starts after the term's tasks have ended takes no step. The client's own timers inherit the variable too, so all of its tasks are now detached.
- **The first fix was incomplete.** From Python 3.12, aiohttp builds its handlers with `asyncio.Task`, which calls no factory, and they still worked after the term. A term's end now also searches the loop's tasks for
  its context, and cancels those until they end. Terms that end together share one search. CI has only Python 3.11, so this was run separately on 3.13, also with uvloop.
- **Cost.** This design was [rejected before](work-outlasted-the-stop-timeout.md), because a shared object's timer or reader takes the context of the task that last armed it. If that was a term, a task from that callback
  is canceled with the term, and logged. A task that the same call starts directly already was, and two workers are worse. Campaigns' own tasks no longer pass through the application's factory.
  When 20,000 terms ended within a second, the slowest took 1.4 and 2.9 s with the search (3.13), and 0.6 and 1.4 s without (3.11), on a busy machine.
- **Not followed.** [Some tasks that bypass the factory](directly-built-tasks-outlived-their-term.md), and callbacks between a replacement of the factory that does not call the previous one and the term's next step.
- **Tests.** `test_callback_tasks.py`.
