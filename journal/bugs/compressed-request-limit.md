# An oversized compressed request got a retryable error

An independent model-run test of the HTTP API got `RESOURCE_EXHAUSTED` for a gzip body that expands beyond 1 MiB, so callers would repeat a call
that cannot succeed. Only the bytes on the wire had our limit. Connect's own limit has that code, and also decompresses the whole body to report its size.

The server now decompresses a request before Connect reads it, with the same limit and error as for the body. That costs one copy of the message. `TestOversizedRequestIsInvalidInEveryEncoding` shows it.
