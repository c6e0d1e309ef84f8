# Behind a load balancer, a cut-off gateway ended `fast` holders

- **Found by** calculation, with [the faster redirects](cut-off-gateway-kept-its-clients.md).
- **Symptom.** A local `fast` holder had time for six to eight searches. With three gateways, all of them ended at the cut-off one for up to 1 client in 700.
- **Cause.** The delay between redirects grew from the first one on.
- **Fix.** The first 16 are 40 ms apart, which fits the 0.7 s that remain after the detection. That gives 1 in 43 million, if a search takes under 40 ms. It was not run behind a real load balancer.
- **Cost.** A client that no gateway takes makes 15 more searches. Others leave after 1.5 on average, as before.
- **Test.** `TestFastHolderLeavesACutOffGatewayBehindALoadBalancer`, which now also leaves 500 ms for the detection.
