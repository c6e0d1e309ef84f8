# On saturated links, a group completed no write at all

**Found by** a model-run test of [a leader's bad link](leader-with-a-bad-link-stayed.md). On processes, a link that carried 50,000 operations/s completed 7,000. In the simulator the goodput fell to 0 after 12 s, and stayed there.

**Cause.** Only an answer reduced a local window. Once a full window took longer than the request timeout, no answer was in time, and each timeout made room for as much again.

**Fix.** A timeout of writes reduces a local gateway's windows to their minimum. They grow by a quarter per round trip. The goodput then returns after about 6 s; [that pause remains](../../docs/known-issues/saturated-links-keep-their-goodput.md).
Requiring the leader's report of overload for this had no effect. The fix was not run on processes.

**Test.** The simulator's `goodput-returns-after-timeouts`.
