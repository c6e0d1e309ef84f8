# `CANCELED` meant both an ended acquisition and a reset stream

The gRPC and HTTP API answered `CANCELED` for an acquisition that had ended, and told the caller to take the next ID. gRPC
libraries report the same code when a proxy resets the stream. A caller could thus abandon an acquisition that held its lock.

The answer is now `ABORTED`, with `STATUS_ACQUISITION_ENDED`. No gRPC library generates `ABORTED`, and its documented next step
was already to take the next ID, so callers that follow the earlier manual need no change for it.
`FAILED_PRECONDITION` was rejected, because such callers would take it for the end of their session.

Test: `TestDelayedCopyOfAbortedAcquireHasNoEffect`, and every other use of `requireAcquisitionEnded`.
