# A connection pool could not open more than 1,024 watches or waiting acquisitions

**Found by** an independent model-run test of [an earlier fix](open-calls-blocked-renewals.md). No release has the bug.

**Shown.** Of 2,000 watches through Go's default HTTP/2 pool, 976 got `RESOURCE_EXHAUSTED`. So did waiting acquisitions. Release 0.7.0 served them all.

**Cause.** A pool opens another connection when one has no free stream. The gateway rejected those calls while 256 streams were free, so it never did.

**Fix.** A connection with more than 1,024 of those calls gets a `GOAWAY`. Its calls continue, and both pools and gRPC libraries use a new connection for later ones.

**Tests.** `TestConnectionPoolOpensMoreWatchesThanOneConnectionHas` and `TestAcquisitionsBeyondTheStreamsOfAConnectionAreQueued`. They replace the end of `TestOpenCallsBlockNoRenewal`, which required the rejections.

**Cost.** net/http sends a `GOAWAY` only with a response header, so one acquisition per connection is rejected, and must be repeated. The new connection counts toward `max_connections`.
