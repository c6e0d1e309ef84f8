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
Copies on several TCP connections would be a new transport, and were not tried. Tests: the expected failures `TestBusyGatewayHidesDelaySpikes` and `TestRemoteLocksSurviveASlowLinkWithoutUDP`, which lost its first lock after 8 to 51 s in eight runs.
