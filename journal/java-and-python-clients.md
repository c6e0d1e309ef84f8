# The Java and Python clients

From Java and Python, the only way in was gRPC or HTTP, where the deadline rules are the caller's job.

## gRPC or the native protocol

The plan was a thin layer on the official gRPC libraries. Before writing it, two 15-line Python prototypes ran acquire and release in a
closed loop, one on `grpc.aio` and one on the native protocol with the protobuf library. Both used TLS against a dev cluster on the same
3 cores, alternately, three times for 2 s each, with tokens checked. Server CPU is that of the whole cluster, idle cost included.

| Concurrency | Protocol | Operations/s | Client CPU per operation | Server CPU per operation |
|---|---|---|---|---|
| 1 | gRPC | 275, 276, 423 | 810 to 1,308 µs | |
| 1 | native | 576, 610, 846 | 257 to 432 µs | |
| 64 | gRPC | 3,180, 3,095, 3,203 | 191 to 200 µs | 544 to 558 µs |
| 64 | native | 24,896, 34,368, 26,752 | 11 to 15 µs | 38 to 56 µs |

The native protocol won by 8 to 11 times under load, because it joins requests into frames. The host agent, steering and election sets
also exist only there, and `grpcio` adds 19 MB. Java's gRPC was not measured: the servers' cost and the missing features decided it.
The price is a full implementation of the client rules in each language, which is why the rules are now test vectors.

## One core for blocking and asynchronous calls

- **Python** runs the core on an event loop. The blocking client is the asyncio client on a thread. Only a deadline is read from other
  threads, under a lock: otherwise one thread could see it pass while the loop, having checked just before, extends it.
- **Java** runs the core under one mutex, with a reader and a writer thread. Futures complete on a separate, unbounded pool, because a
  dependent stage that blocked the reader would stop renewals.
- A campaign is one callback that prepares, waits for leadership and works. Go's two callbacks tie the prepared state to a context;
  in these languages, `with` and `try` do that.
- The fences abort the transaction with a failing statement instead of rolling back as Go does. A pgx transaction is dead after a
  rollback, but a JDBC or psycopg connection silently starts another, so a caller that ignored the error would commit unfenced.

Two mistakes in the first Java version passed every test. Internal listeners were stages of a `CompletableFuture`, which a thread that
wakes from `get` may run itself, without the mutex; a timeout could then have released a grant that was already delivered. They are now a
plain list. And a rejected client certificate appeared as "Broken pipe", because Java writes its last handshake messages one by one. The
transport now ignores write errors, and the reader reports the alert.

On two busy cores, a new JVM took over 500 ms to write its first TLS message, and then counted the gateway as silent. That timeout now starts
when the client first waits for input.

Generating the Java code showed that the `.proto` files had never compiled in Java: a string field `x` gets `getXBytes()`, which collided
with a field `x_bytes`.

With 256 threads, the blocking Python client reaches about an eighth of the asyncio client's rate. Letting concurrent calls share one wakeup of
the loop gave 2,345, 2,809 and 3,020 operations/s against 2,339, 1,955 and 2,183, timed alternately on the test server. It was dropped: a signal
handler that called the client between the setting of the flag and the wakeup would hang, and closing the client is what such handlers do.

## Test vectors

| Option | Finding |
|---|---|
| Each language interprets the vectors against its core, with a fake clock | Exact times, but four interpreters, and it would skip dialing, framing and the public calls. Not built |
| **One runner plays the gateway on a socket, and the application through the conformance driver** | Chosen. Times are real, so a vector asserts only bounds that a slow machine cannot break, and TTLs of an hour keep periodic renewals out of the way |

Two of the first vectors were too strict, and Go showed it. It ends an attachment on a lower incarnation in the answer to a command that
named its incarnation, which no server sends. It also releases a revoked grant at the first poll after the saved deadline, not on a timer.
Both are safe, so the vectors now allow them.

## Faults found by using the installed packages

The wheel, the jar and the npm package were installed outside the checkout, and given the manual's examples, bad input and the largest documented sizes.
The vectors and an earlier review had found none of these.

| Client | Fault | Fix |
|---|---|---|
| Java, Python | A prefix update that the application read 10 s late showed a former holder, complete and not stale. Go and TypeScript poll only while the application waits | It is stale after 2 s |
| Java, blocking Python | An assignment of 12,000 elections started all threads under the mutex, or in one iteration of the loop. A lock of the same client with a TTL of 3 s was lost | A separate thread starts them; Python starts 64 per iteration. One per iteration took 69 s instead of 24 |
| TypeScript | A `lead` that released its grant and threw had 183 terms in 5 s, and its error went nowhere. Go's `Resign` skipped the backoff too | It counts as a failure, and `onError` gets the error |
| Blocking Python | `close` took 20 s instead of 2 while a thread waited for an elector with a hung campaign | The close ends that wait |
| TypeScript | A string was accepted as a list of elections, and a rounded `number` as a token | Both are rejected |

Stopping 12,000 Python threads at once still lost that lock, and 2,000 did not. The manual recommends asyncio above that.
From reading alone: Java and Python changed their member ID for an unchanged list, and TypeScript could send an acquisition under a session ID whose deadline had just passed.

## Speed with 256 callers

Go reached 116,000 operations/s, Java 18,000 and blocking Python 3,400. Old and new alternated, on 4 cores beside a dev cluster on 8.

| Change | Before, thousand operations/s | After |
|---|---|---|
| Java wakes callers after it has released the mutex. Each woken thread used to block on it again | 18.7 (one pair; 18.2 in an earlier run) | 36.2 |
| Blocking Python calls share a wakeup | 2.9, 2.9, 3.1 | 7.1, 6.4, 5.4 |
| Their results pass through a `SimpleQueue` instead of a `Future`. The machine was busier | 3.8, 3.9, 4.0 | 4.1, 4.3, 4.2 |
| A TypeScript grant creates its `AbortSignal` on demand. The benchmark never reads it, and a caller that does gains nothing | 30, 45, 30 | 44, 57, 42 |

The shared wakeup is the design that was dropped above. A thread now relies only on another thread's pending wakeup, so its own signal handler cannot hang.
