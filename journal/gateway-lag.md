# Emptying a gateway that stalls

## Problem

[On separate machines](where-the-time-goes.md), two gateways whose hosts withheld about a core had 74% of the slowest requests, and kept 9% of all. In a later series one had 30% and 6.4%.

The rule for lag used a median, over the peers, of means of about four probes. A machine that stalls for a tenth of the time delays no probe of most peers in a window, so that median does not move.
It also balances itself: the gateway sheds load until its mean is just below the limit.

## Options

The model region of the unit tests now has hosts that withhold random slices of 25 ms. Healthy machines lose 1% of them. The table has twelve seeds with 13 gateways, and ten minutes at each of six equal shares (1 to 25%) with 5 and with 13.

| Signal; limit | Until empty at 25% withheld, s: median, worst | At 15% | Gateway-seconds ejected among equals |
|---|---|---|---|
| Smoothed median of means; 1.5 times the median + 2 ms | never in 30 s; 11 of 15 hosts stay | never | 0 |
| Median of each peer's slowest of 8 samples; the same | 4.5, 5.6 | 15, 17 | 392 |
| Mean of the lower two thirds of those maxima; the same | 4.8, 5.8 | 19, 27 | 31 |
| The same; 1.5 times the upper quartile of the gateways in use, and twice the evidence per window | 4.6, 4.9 | 18, 20 | 0 |
| **The same; 1.25 times** | **4.4, 4.7** | 15, 16 | **0** |

- A median of maxima jumps when about half of the peers have seen a stall, so equal machines ejected each other at a share of 10%.
- A percentile of all samples together was not built: among five gateways, the slow one's own probes are a quarter of each other gateway's samples.
- **The model alone would have kept 1.5.** Thirty seconds of round trips from the later series were replayed through the rule. They are pings from each gateway to the replicas, so they only approximate its probes. Its slow gateway had a tail of about 10 ms
  against a median of 5.5, and the replicas' machines raised the quartile. The factor 1.5 ejected nobody, and 1.25 that gateway alone, after 10 s.

## Staying empty

In that series a gateway returned after its hold-down, and was ejected again 3 s later: without clients it was below the limit. An emptied gateway must now come within 1 ms of the quartile.

At most a fifth of the gateways lag at once. Among ten or more, the leader's machine has no clients anyway, and no longer counts toward that.

## What remains

**The gain is not confirmed on separate machines.** In the one later series, no hot gateway lacked more than 0.3 cores, and the one that lacked 0.27 was emptied. A run of 70 s had eight ejections in all regions, against six before.
One gateway of five was ejected three times in it, and took clients for 4 and 11 s in between. The doubling hold-down only makes that rarer.

`slow-gateway` has three gateways, so it does not use this rule. One run at a quarter of the peak on shared CPUs had a p99 of 13.3 ms afterwards, against a limit of 13.05. `slow-leader` had 9.2 against 15.4.

With five gateways a window has only 16 samples: a share of 25% takes 4.6 s at the median and 13 at worst, and 15% is mostly missed. With fewer than five, only the rule for slow gateways applies, which is unchanged.
More probes would help, and cost packets on every healthy gateway.
