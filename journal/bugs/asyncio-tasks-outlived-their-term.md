# An asyncio task could outlive its term

- **Found by** an independent model-run test of the libraries.
- **Symptom.** One child of `asyncio.gather` raised. The election was released, and the other child made 288 writes beside the successor. A plain `asyncio.create_task` had the same effect, which the manual stated as a limit.
- **Cause.** A descendant joined the term only when a member canceled it, and `gather` cancels nothing after an exception.
- **Fix.** Every descendant is canceled for good 0.5 s after the term's cancellation, and the release waits for it. The delay is for shielded cleanups, with which pools take connections back.
  If any task had to be canceled, the release also waits for the stop timeout, because `asyncio.to_thread` and sent requests continue. The client's own tasks are detached.
- **Rejected.** Adopting only the children of `gather` needs its private `_children`, and leaves `asyncio.wait` and `create_task`.
- **Cost.** A pool that a term opens loses its tasks with that term, unless it is opened through `create_detached_task`. [An earlier design](../asyncio-terms.md) avoided that, at the price of two workers.
  A handover that cancels a worker takes 500 ms longer.
- **Tests.** `test_task_of_a_term_stops_one_stop_timeout_before_the_release`, `test_loss_cancels_every_task_that_is_not_detached`.
