# One expired gateway behind a load balancer ended electors

An independent model-run test of the clients let the certificate of one of three gateways expire, behind a load balancer that was the clients' only address. One failed handshake
was then a failure at every address, which ends all acquisitions, watches and electors.

In all four clients and the host agent, a rejection is now final only from the eighth failed pass, counted from the first rejection. Counting from the last connection failed
a second independent test, because a short outage used up all eight. Counting only rejected passes failed too: the Java client
recognizes a rejection of its own certificate in only some passes, so it took 10 to 22 s to report one.

Cost: waiting calls learn of a rejected certificate about 1.5 s later, or twice that behind an agent. A load balancer that keeps choosing the same gateway still ends them,
as do two rejections with an outage between them. That stays open: the client sees the same as when every gateway's certificate is invalid, which must end its calls.
`TestWaitOutlastsOneInvalidCertificateBehindAStickyBalancer` is the expected failure.

Test: the conformance scenario `OneRejectedGatewayEndsNoWait`.
