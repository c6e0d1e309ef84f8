# A client stayed on a cut-off gateway after two failed redirects

**Found by** `TestToleratedFaultsLoseNoLock`, in CI and again in a single run. The cause came with the [faster redirects](cut-off-gateway-kept-its-clients.md), and was never released.

**Shown.** A local holder with a TTL of 10 s lost its lock when all traffic from its region to the group's leader was dropped. It used that node's gateway.

| Time after the holder's last renewal | Event |
|---|---|
| 0.1 s | The cut starts. The leader can still send, so its gateway reports that it reaches a leader |
| 1.0 s and 1.2 s | Both healthy gateways believe that report, and count themselves as cut off |
| 1.2 s | The leader's gateway redirects its clients, and again 60 ms later. They find no gateway that takes clients |
| 1.3 s and 1.4 s | The healthy gateways take clients again, and a new leader is elected. Other clients' locks are renewed |
| 10.0 s | The holder's deadline passes, just before it changes gateways. Its calls had failed as unavailable until then |

The server logs and the history give these times. Redirects are not logged, so theirs follow from the code.

**Causes.** The first redirect counted as two, so the interval of 8 s began after 60 ms, instead of after the third redirect at 4 s. And the shorter delay for a missing leader,
600 ms, ended before the former leader's report did. Load made the failure likelier, because the second redirect is ignored while the client follows the first.

**Fix.** A direct client that stays is redirected again after 60 ms, and then after twice as long each time: seven times within 4 s. A gateway whose probes a majority answers
ignores the leaders of a peer that has answered none for 600 ms. That also covers the last report of a killed or paused leader.

**Rejected.** The factor 1.25, as behind a load balancer: a client ignores redirects for 1.5 s while it dials an address behind a firewall, and could miss every search.
Requiring an answer from every peer: a gateway that receives but cannot send would keep its clients.

**Tests.** `one_way_cut_test.go` in `steering` has one test for each cause. The scenario `holders-beside-leader-without-input` failed 21 of 53 seeds before, and none of 60 after.
The fault test failed one of two runs on four CPUs before. After the fix it passed four of five. In the other, a compiler and the simulator's tests shared those CPUs,
the fastest call in any region took over 1.2 s for six seconds, and 13 `meridian lock` commands lost their locks. That loss was not traced further.

**Cost.** A direct client that no gateway takes gets eight redirects in the first 8 s instead of two. They are paced as before.
