# The gRPC fence ignored streams, and blamed callers for their handlers' errors

An independent model-run test found both.

- A stale holder's stream ran, because the package had only a unary interceptor. That interceptor cannot see which streams a server has, so `ServerOptions` replaces it, and
  rejects each stream that is not listed. Asking the `ResourceFunc` with a nil request was rejected: the example's function answers `ErrNotFenced` for an unknown type.
- A handler returned the `ErrStaleToken` of the service's own grant, and a valid caller was told that its token was stale and that the handler had not run. `Do` now converts only the
  guard's errors. The same happened with the status of another fenced server, which is now passed on as `UNKNOWN`.

Tests: `TestOnlyListedStreamsRun`, `TestHandlerErrorIsNoRejectionOfTheCaller`. Cost: servers must change one line, and list their streams.
