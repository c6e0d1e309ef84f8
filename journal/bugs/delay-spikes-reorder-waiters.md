# Delay spikes reorder live waiters

**Open.** An independent model-run test added spikes of 2 s to one link. In 3 of 20 queues, a local waiter passed a live remote one, which was granted next.

**Cause.** A waiter that does not answer its probe within 440 ms is skipped.

**Not built.** The leader could extend a probe while the waiter's gateway is silent too. But for 440 ms a spike looks like a cut or a frozen gateway, so in those cases an election
in a healthy region would have no leader for over 2 s instead of 500 ms. That is worse than losing one turn.

The scenario `waiter-behind-delay-spike` checks that the passed waiter is next.
