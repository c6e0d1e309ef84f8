# The write path between nodes

## Problem

The data lane must carry over 60 MB/s, and tens of thousands of small envelopes a second. crypto/tls makes one system
call for each 16 KiB record, and the usual protobuf decoder copies every payload.

## What each technique gains by itself

`go test -bench . ./internal/transport` with GOMAXPROCS=4 and GOGC=1600: both ends in one process, loopback, TLS, on a
shared 32-core AMD EPYC virtual machine at a load average of 8 to 10. Each row removes one technique. The figures are
microseconds of CPU per envelope or round trip, as the range of three alternating runs.

| Variant | Stream of 128 B | Stream of 64 KiB | Round trip of 64 KiB |
|---|---|---|---|
| As built | 1.71 to 1.77 | 195 to 219 | 264 to 325 |
| One write per envelope | 10.6 to 15.1 | 178 to 194 | 305 to 321 |
| Copying decoder | 2.03 to 2.12 | 224 to 251 | 289 to 333 |
| One write per TLS record | 1.68 to 1.81 | 197 to 216 | 321 to 388 |
| No read buffer below TLS | 1.61 to 1.78 | 200 to 218 | 310 to 338 |

As built, one connection carried 0.8 to 1.1 million small envelopes a second, or 510 to 630 MB/s of large ones.

- Coalescing envelopes is the large gain: six times for small ones. It costs about 10% on a stream of large ones.
- Decoding in place saves about 15% on streams. The price is that any retained string retains the whole frame, so the
  transport replaces `From` and `To` with the configuration's strings.
- Wrong guess: joining TLS records was expected to raise throughput. It did not; the stream was slightly slower in wall
  time (105 to 128 µs against 90 to 114 µs), presumably because of the extra copy. It stays for the request-reply
  pattern, which is the pattern of a Raft append, where it saved about 15%.
- The read buffer's gain is within the noise. Measure it again on a real network, and remove it if that holds.

The first measurement used the default GOGC with a heap of a few megabytes. Runs of one variant differed by up to 75%,
which hid the smaller effects. It gave 0.57 to 0.75 million envelopes a second, 280 to 500 MB/s, and a round trip of 71
to 81 µs for 128 B.

Writing from the caller's goroutine would save one wake-up per envelope. It was not built or measured, because it
moves encryption and a system call onto the actor's thread, and a full socket would block that thread.
