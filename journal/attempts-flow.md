# Attempts at the open issues of flow control

| Known issue | Attempt | Result |
|---|---|---|
| [Overload slows other identities](../docs/known-issues/overload-delays-no-other-identity.md) | [Three changes](bugs/log-window-on-a-lossy-link.md): a probe no longer enlarges a slow leader's window, a gateway's window has several batches, and the log window covers stalls | The simulated neighbor's slowest cycle is 30 to 60 ms instead of 40 to 60, and 70 in one of 100 seeds. Its target is 20 to 40. A trace shows a latency of twice the window: followers apply a window only after its commit, and the next append waits for that. The goodput was not measured again at full size |
| [A returning region](../docs/known-issues/returning-region-delays-no-local-client.md) | The same changes, since remote writes use the same window | Its test still fails. Nothing was built for this issue alone |
| [Saturated links](../docs/known-issues/saturated-links-keep-their-goodput.md) | A retransmitted batch counts as late: no effect. [A timeout shrinks the windows](bugs/timeouts-refilled-the-window.md): kept | The pause remains. Before the first timeout, a local window shrinks only while the leader reports overload, so that a slow link alone does not reduce it |
| Scattered IDs | Analysis only, and [a later fix](bugs/scattered-ids-rewrote-all-ranges.md) | A gateway cannot see the cost: once a session has 1,024 ranges, consecutive IDs rewrite them too. The surcharge of a cancellation would make every identity's HTTP traffic bulk above about 800 calls/s and gateway. A fix needs the apply time per identity at the leader, or ranges that are updated in place |
| [Late rejections](../docs/known-issues/overload-is-rejected-promptly.md) | None beyond [the earlier ones](bugs/late-rejections-of-pipelined-floods.md) | The requests wait in the sender's own socket |
| [A busy gateway](../docs/known-issues/busy-gateway-hides-delay-spikes.md) | A temporary build sent datagram copies on a saturated machine too | Its test passed, in one run. Not kept: the rule keeps copies from holding a machine saturated, and that case was not measured. The allowance for scheduling delays may already be enough for it |
