# A stopped HTTP holder blocked its successor

**Found by** an independent review of the fences, before their release. The earlier test's holder stopped reading its response, but its transport still read the socket.

| The stale handler | The successor waited | Cause |
|---|---|---|
| Writes over HTTP/2, and the peer's socket is full | Until the connection closed | The stream's reset is queued behind the blocked frame |
| Reads or writes after its request's context has ended, as with a timeout middleware | Until the connection closed | An ended context cannot be canceled again, so no deadline was set |
| Writes over HTTP/1 with TLS | 5 s | TLS sets a new deadline for its closing alert |

The successor's signal is now separate from the request's context. Writes and flushes run in a goroutine that the handler abandons at that signal, and the middleware
waits for it outside the guard. `TestStoppedHolderDoesNotDelayItsSuccessor` failed in 9 of its 12 cases before, and requires no delay.

**Cost.** A request takes 5.0, 4.7 and 5.4 µs instead of 2.3. Each write beyond a response's first KiB takes about 2 µs more.
A response of 1 MiB takes 1.4 ms instead of 1.2 in writes of 32 KiB, and 16 ms instead of 2.4 in writes of 128 bytes.

**Rejected.** Setting the deadline repeatedly helps only TLS. Releasing the guard during a blocked write lets the rest of the stale handler run beside its successor.
