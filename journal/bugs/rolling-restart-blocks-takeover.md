# A rolling restart delays another region's takeover

An independent model-run test once saw no takeover in a partition of 30 s, while another region had faults of single nodes. It repeats on real processes:

| Meanwhile, in another region | Takeover after |
|---|---|
| The replicas restart in turn for 45 s, or for 60 s. At most one is down | 57 s, 74 s |
| One replica restarts repeatedly | 19 s |
| The replicas are paused in turn | 18.7 s |

A restarted acceptor assumes that it has just promised every lease. So a region confirms an expiry only once a majority of its replicas has run for 18.3 s.

It was first left open. A fix would trust promises that the marker records, but a valid marker does not show that no second process with that name acknowledged during the stop.
That would weaken a guard against two holders, and was not tried. A restarted acceptor now [inherits its promises from its peers](../takeover-during-maintenance.md).
