# Two rollback seeds that had stopped failing without a diagnosis

Seeds 1110023 and 2200060 of `random-rollbacks` left a group without a leader at deef584 and 5c7f9e1. Both were replayed there. Release 0.5.0 has fixed both causes.

| Seed | Cause | Rule that ends it | Scenario |
|---|---|---|---|
| 1110023 | A restored member heard of its own removal, which no disk had after a further restore. It stayed out, and the newest remaining membership had no majority without it | [Abandoned reports](../abandoned-memberships.md) | `removal-that-no-image-has-committed`. At deef584, 20 of 20 seeds fail, and the traced one ends in the same six states |
| 2200060 | A member was restored to when it was the sole voter. It started a new timeline at every tick, even just after voting for the other member. That deposed the winner before its snapshot arrived, twice a second for ever | A sole voter starts a timeline only when its campaign is due | `sole-voter-image-and-later-member`, which detects the mutation `sole-voter-follows-leader` |

The second needs a tick between the vote and the snapshot. That explains why the same steps recovered in 9 of 9 runs on real processes, with fast disks and short logs.
