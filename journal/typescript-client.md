# The TypeScript client's clock and callbacks

## A clock that counts suspend

On Linux, `performance.now()` and timers stop during a suspend, so a resumed holder would trust an expired grant. Node
has no `CLOCK_BOOTTIME`. On macOS, libuv's source uses `mach_continuous_time`, which counts it.

| Option | Finding |
|---|---|
| A native addon | Needs a compiler at install time. Not tried. |
| Also expire by `Date.now()` | A forward step of the wall clock would lose every lock. Not tried. |
| `os.uptime()` alone | libuv reads `/proc/uptime`: steps of 10 ms, and 7.9 µs per call, measured. An operation reads the clock about five times. |
| **`performance.now()` raised to the uptime**, which is read only when `Date.now()` has changed | Chosen. It lags by less than 10 ms, which is added to the expiry margin. |

The tests mock the uptime. No real suspend was tried.

## Abort listeners run inside the client

Go queues its callbacks, but `AbortController.abort` runs application code synchronously, in the middle of a state
change. Deferring the abort would let a release be sent first, so every transition updates its state and aborts last.
Review still found a bug: a listener that closed the session on a loss let the session's waiting acquisitions restart on a
new attachment after the close. Getting an attachment now fails on a closed session, and a test covers it.

## Speed

At concurrency 256 the one thread is the limit: a profile showed 2% idle, 15% garbage collection, and 9% in one object
spread. Assigning the fields in place gave 20.5k, 19.4k and 19.1k operations/s against 23.1k, 16.2k and 16.0k, timed
alternately at a load average of about 100 on 32 vCPUs. That is within the noise; it was kept because it adds no complexity.
Other runs gave 19k to 27k before the change (load average 200) and 16k to 17k after it (load average 500).
