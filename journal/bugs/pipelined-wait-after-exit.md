# An HTTP/1.1 client that had exited kept its locks

An independent model-run test of upgrades and revocation pipelined a request behind a waiting `Acquire`, and closed the socket. The gateway went on renewing
the session, which would last for `wait_ms`, up to an hour. net/http stops watching a socket once a byte of the next request has arrived.

During an HTTP/1 call, the server now polls the socket for a hangup every 500 ms, and then cancels the connection's calls. Peeking would not do, because unread
input precedes the end of the stream. The cost is two system calls per second for each waiting call. `TestDisconnectEndsACallThatPrecedesAPipelinedRequest` shows it.
