# Hung preparations left elections without a leader

An independent model-run test of electors ran two healthy instances, and two whose `Prepare` never returned. After one healthy instance shut
down, 19 of 48 elections had no leader for 20 s. With four hung instances that took 80 s.

## Cause

A preparation has no timeout. Both the target and the standby of an election could be hung, and the planner tried one other standby every 30 s.

## Fix

A member is stalled if it has finished none of its preparations for 2 s. An election gets a third campaigner if its standby is stalled and has
prepared nothing, or if it is free and its target and standby are both stalled. That temporary standby has a prepared campaign and is not
stalled. It stays until the chosen standby has queued.

A timeout was rejected again, because it would restart a long warm-up for ever.

## Cost

With preparations of more than 2 s, one more instance may load an election's state. An orderly shutdown still waits half of its timeout for a hung
successor, while the leader keeps working.

## Tests

`TestHungMemberIsNotTheOnlyStandby` and `TestHungPreparationsDelayNoFailover`.
