# A pipelined flood gets its rejections late

**Open.** An independent model-run test overloaded a group on 16 connections of the wire protocol, beside a second identity. Rejections took about 3 s.

**Cause.** The flood keeps 960,000 requests in flight and ignores `retry_after_ms`, so they wait in sockets before the gateway reads them. A gateway also reads
a rejected connection more slowly while another identity needs its processor.

**Attempt.** Without that pause, the p99 on three cores fell from 1.7 s to 1.1 s, in one run each, and the other identity had no protection. A delay of 100 ms with
that many requests in flight needs about ten million answers per second. Only the sender can bound its requests, as the [client libraries do](../overload.md).

**Fixed for clients that pause.** They waited too, because the gateway charged their accepted releases as rejections ([details](../write-queue.md#rejections)).
For this flood, the p99 on five shared cores was 311 ms after that fix, 139 ms with an eighth of the charge, and 470 ms with no pause, in one run each.

**Measured again.** On five shared cores the group nearly keeps up with this flood, and its sockets hold about 1 MB. Once rejections began, they grew to 21 MB within 3 s, of which 8.5 MB
were in the sender's own buffers. The p99 was 0.25, 0.9 and 1.8 s in three runs. A smaller receive buffer would move the bytes to the sender, and not remove them. The gateway can bound their wait only by
rejecting faster than any client sends, or by closing the connection, which would cost it a handshake each time and the client its releases.

`TestOverloadIsRejectedPromptly` is the expected failure.
