# A large frame on a slow link looked like a frozen gateway

An independent model-run test of the [input budget](stalled-large-frames.md) put a limit of 10 Mbit/s between a Go client and its gateway. The client lost its locks in two ways.
The first was also run with 0.7.0, with the same result.

| Load | Before | After |
|---|---|---|
| 10,000 acquisitions, and one reset of the connection | 160 connections and 86 MB in 40 s. 9,844 calls failed, and a held lock was lost | 0.5 s and 0.5 MB |
| 500 reads of a 4 KiB value, without any fault | 50 connections and 66 MB in 12.5 s. A held lock was lost | 1.9 s and 2 MB |
| 200 clients share 100 MB/s, and each sends 1 MB | Over 15,000 connections in 20 s, and 193 to 200 of 200 locks lost | About 3.5 s, and no lock lost |

**Cause.** The client replaces a connection that has no input for 150 to 250 ms. It sent all of its pending requests in frames of up to 1 MiB, and a gateway answers none before the frame is complete.
It also counted only a complete response frame as input. Each new connection repeated the same requests, and met the same timeout. The host agent has the same code.
The other three clients already sent small frames, and counted every byte.

**Fix.** A request frame has at most 16 KiB, unless one request is larger. So a burst no longer reaches the gateway's input budget either. A read that ends inside a frame counts as input,
[for up to 3 s](slow-response-frame-prevented-a-failover.md). `TestBurstOnASlowUplinkCausesNoFailover` and `TestResponseFrameCausesAFailoverOnceItStalls` fail without those changes.

**Cost.** Output above 16 KiB is scanned once for the ends of its items, and a read that ends inside a frame takes the client's mutex. Neither was timed.

## One large request

An elector's list is one request of up to 768 KiB, which no client can divide. With 10,000 elections on the same link, a Go client opened 60 connections in 15 s, led nothing, and lost a held lock.

A gateway now sends an empty event every 50 ms while a frame arrives slowly. All clients count that as input and otherwise ignore it. The first term then started after 0.8 s, and after 2.9 s with 16,000 elections at 2.6 Mbit/s.
It also repairs the first row above for a Go client of 0.7.0. `TestSlowFrameGetsEmptyEventsWhileItArrives` fails without it, and a conformance vector sends such an event to each client.

An event is no answer, so a request that takes over 3 s to send [still causes a failover](../../docs/known-issues/slow-request-causes-no-failover.md).
