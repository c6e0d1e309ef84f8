# Client metrics and traces

A program could not see its own waits, hold times and losses. The servers' metrics do not know a client's deadline, so a holder that is cut off shows there only as an expiry.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where a listener runs | Inline, in the client's callback queue, or on its own thread | Its own thread and bounded queue. Inline code runs under the client's mutex, and the callback queue carries loss notices |
| How it is registered | A field of the configuration, or a method | A method. A field changes Java's record constructor, and Go's configuration is converted to the link's type. Several listeners let Micrometer and OpenTelemetry's spans coexist |
| Spans | Opened at the call, or recorded at the end with both timestamps | At the end. The bindings then keep no state, and a dropped event leaks nothing. The application's work is thus a sibling of the hold's span, not a child |
| The parent span | A hook on the caller's thread, or the language's context | The context in Go, Python and TypeScript, which runs no foreign code. Java has no such type, so it has a hook, outside the mutex |
| The lowest remaining validity | A gauge, a periodic scan, or a histogram at each renewal | The histogram. A gauge misses a dip between scrapes, and a scan costs time for each session. A renewal that is due without a connection counts too |
| The number of held locks | An up-down counter, or none | None. One dropped event would make it wrong for good |
| A full queue | Block, drop the oldest, or drop the newest | Drop the newest, with separate room for losses, and report the count |

An elector's revocation and a Java adapter's stop timeout end the work while the grant is still valid, and release it later. Both would count as releases, so they report the loss themselves.
The Kubernetes adapter uses only the public client, and cannot.

## Cost

The manual has the medians. The machine's load average was about 50, and the runs in microseconds of CPU time for an acquisition and its release were:

| Client | No listener | Empty listener | Metrics | With spans |
|---|---|---|---|---|
| Go | 22, 18, 15 | 23, 23, 16 | 27, 21, 17 | 32, 26, 24 |
| Java, after two warm-up runs | 60, 55, 56 | 67, 54, 50 | 58, 45, 47 | 54, 47, 52 |
| Python | 61, 60, 64 | 61, 65, 72 | 77, 86, 132 | 122, 121, 213 |
| TypeScript, after one | 35, 30, 29 | 37, 28, 31 | 40, 33, 32 | 50, 31, 38 |

Without a listener, Go's `BenchmarkPipelinedAcquireRelease` took 1543, 1486, 1762 and 1753 ns before the change, and 1570, 1434, 1797 and 1711 ns after it, in alternating runs.
It makes the same 5 allocations. A grant is 32 bytes larger, because its new field moves it to the next size class.
