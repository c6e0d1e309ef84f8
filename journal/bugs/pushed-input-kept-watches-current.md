# Pushed states kept a stalled watch current

One of 300 seeds of `random-prefix-watches` showed an ended grant for over 10 s without `stale`. The client's requests were stalled, so its next poll never reached the gateway.
The states of its other watches still arrived, and all four clients took any input as proof of a working connection. The same rule missed a backlog of responses that
grows without a gap: `stalled-poll` and `lagging-responses` both failed, and so did `PushedStatesConfirmNoWatch` in every language.

| Option | Result |
|---|---|
| A timeout for each poll | It covers neither the watches of locks, nor a backlog |
| Count only the first response to each request | Late responses also arrive without a gap |
| Confirm the connection as of the send time of an answered request | Chosen. It is the rule of a session's deadline, and covers both directions |

A stale watch used to send its request again, so that no delayed response made it current. With the new rule, the responses to 100,000 such requests could be the next backlog.
So nothing is sent again: no response clears the flag during the lag, and a timely round trip restores the gateway's flag.

The host agent forwards each `PING` to the gateway, so the rule covers that hop too. A gRPC or HTTP stream had the same gap: its poll could wait for the gateway to read
its in-process connection, with no `stale`. It now has a timeout of 3 s (`TestPrefixStreamIsStaleWhileItsPollIsStalled`).

The detection of a frozen gateway also took any input as an answer, so such a client moved only when the gateway closed its idle connection, after 11.5 s. It now takes 3.3 to 6 s (`PushedStatesDelayNoFailover`).
Pushed input now counts for at most 3 s without an answer, in all four clients and the agent. Not counting it at all would replace every connection whose `PING` waits behind a burst of states.

A gateway answers a `PING` outside its router. A router that hung while its process ran therefore [left the watches of locks current](hung-router-kept-its-clients.md).

**Cost.** A client with watches sends one `PING` per second. Its watches are stale at times if a round trip takes over 1.5 s, even while states arrive.
