# A cut-off gateway kept its clients until they lost their locks

An independent model-run test of the libraries cut one of a region's three servers off from the other two, while its clients still reached it.

| How it showed | Cause | Fix |
|---|---|---|
| Up to 40 of 100 holders in a `fast` namespace lost their locks, and up to 16 of 20 `meridian lock` commands ended | They have 1.8 to 2.2 s. The gateway redirected after 2.0 s, or 2.7 s beside the former leader | A silent local leader is queried every 200 ms, and counts as unresponsive after 500 ms or once it denies that it leads. The further delay is 600 ms, or 200 ms if most gateways are silent too |
| So did 12 of 100 clients on one host | Redirects were paced, and named an address that often was not the standby's | The first redirect names none, and goes at once to every client that has been connected for 2 s |
| Behind a load balancer, about 3% of that gateway's clients lost locks with the default TTL | A client had three redirects before its deadline, and each could end at the same gateway | A client that cannot be given an address is redirected again after 60 ms, and then after a quarter more each time |

The clients are unchanged. A client that changed gateways whenever a renewal is late would also do so in each outage of an owner, and repeat all of its waiters.

**Cost.** An idle gateway queries each local leader five times a second instead of twice. A gateway that alone misses a leader for 1.1 s is emptied, where that took 2 s.
A random load balancer still leaves a chance: about 16 searches fit into the default TTL, but only about 6 into the validity of a local `fast` holder.

**Tests.** The simulator's scenarios `fast-holder-on-isolated-leader`, `fast-holder-on-isolated-follower` and `fast-holder-cut-off-from-leader`, and `cut_off_test.go` in `steering`.
