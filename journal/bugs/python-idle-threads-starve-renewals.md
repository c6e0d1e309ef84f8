# Thousands of idle Python threads starved the renewals

An independent model-run test of the clients closed a blocking elector with 12,000 campaigns, and lost an unrelated lock. After the
[wakeups were paced](live-clients-lose-locks.md), it still did so on a busy machine, or stopped making progress at about 9,000 terms.

**Cause.** Each idle thread had a timeout: its deadline in `wait_for_stop`, and 0.5 s in any call, such as a standby's `wait_for_leadership`.
During a garbage collection of 0.7 s, over a thousand woke and waited for the interpreter lock. Each such thread retries every 5 ms.
The retries used all CPU time, so threads woke faster than they got the lock.

**Fix.** At most 256 threads poll for one deadline, and 256 for the client's calls. Each that stops waiting wakes another, so all of them still see a loss
without the client's thread. The scenario had stalled in three of three runs on three cores, and then passed.

**Limit.** A garbage collection still pauses the renewals, for about 0.7 s with 12,000 campaigns.

**Test.** `test_only_some_waiting_threads_poll_and_all_see_a_loss`.

**A second cause.** A rerun of the scenario on two cores still lost the lock in 7 of 12 runs. A polling thread also left at a handover's `stop_cause`, and woke the next, so thousands
bypassed the paced wakeups, and iterations of the loop took up to 1.2 s. A thread with a valid term now waits for its own latch. Three of three runs then passed, with no iteration above
0.3 s except for a garbage collection. Holding the pacing semaphore until a woken thread had ended did not remove those iterations. Test: `test_handover_wakes_a_waiting_campaign_only_through_its_latch`.
