# Slow links without datagram copies

A review found that the datagram tests turn off the saturation meter, and that no test showed what a saturated node or blocked UDP costs. On three regions of real processes:

| Conditions | Outcome |
|---|---|
| Stalls of 2 s on one link, and a gateway that is stopped half of the time | The slowest remote read took 2.1 s, and 0.33 s without the stops |
| UDP blocked; stalls of 2 s and 3% loss on all of the owner's links | None of 50 locks was lost, and none of 180 tries failed. The slowest took 2.3 s |
| UDP blocked; 2 s more round trip | No loss or failure |
| UDP blocked; a step to 4.1 s more | No loss; 16 tries failed |
| UDP open; 2 s more round trip and 3% loss | No loss or failure |
| UDP blocked; 2 s more round trip **and** 3% loss | All 50 locks were lost after 43 s, and 69 tries failed |

In the last row, each lost packet stalls the one TCP stream for 2.4 s, and a second loss for 4.8 s more. A few of those exceed a TTL of 10 s. The emulator models TCP's retransmission timeout, and no fast retransmit.

Open. A saturated node sends no copies because they [kept it saturated](../lossy-links.md#a-saturated-machine-kept-itself-saturated), and lost locks; the variants that failed are listed there.
`TestBusyGatewayHidesDelaySpikes` is the expected failure.

## Spare connections

Without UDP, the control lane's envelopes are now copied onto two more TCP connections while the first answers late. They are ordinary control connections, so release 0.6.0 accepts them, and drops the duplicates by their sequence.
Each writes at most five times a second, because every packet can stall all later ones.

| Variant | Runs of the last row in which a lock was lost |
|---|---|
| No copies | 8 of 8, after 8 to 51 s |
| Spare connections, opened 3 s after the control connection | 4 of 6, three of them within 12 s. The fault began about 5 s after the cluster's start, so the handshakes were probably unfinished. These runs were short of CPU too |
| Opened after 1 s | 0 of 6 runs of 3 minutes, and 0 of 4 of 14 s. Two more runs were stopped by a timeout, before any loss |

Not built: copies through relays, which a cluster of two regions lacks, and copies on the data and bulk connections, which 0.6.0 would file under those lanes.

**Cost.** Where UDP is blocked, a node has two more connections to each remote peer that it uses. While a link is late, its control traffic triples, by at most 5 MiB/s.

**Tests.** `TestSpareConnectionsBypassAStalledOneWithoutUDP`, and `TestRemoteLocksSurviveASlowLinkWithoutUDP`, which needs `-slow-link-duration 3m`.
