# 1,024 open gRPC calls blocked the renewals on their connection

It was a recorded known issue. A caller with 1,024 watches or waiting acquisitions lost its locks, because its library queued each renewal without an error.

**Cause.** Those calls could take every stream of an HTTP/2 connection.

**Fix.** A connection has 1,280 streams, of which they may take 1,024. A further one waits for 250 ms, and then gets `RESOURCE_EXHAUSTED`. A library's queue of such calls therefore drains at about 1,000 a second.

**Test.** `TestOpenCallsBlockNoRenewal`, which was the expected failure.

**Cost.** A caller that relied on its library's queue got an error instead, until [a later fix](pooled-http-calls-were-rejected.md).
