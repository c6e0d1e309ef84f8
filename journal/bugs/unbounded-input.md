# An identity without rights filled a node's memory and disk

Independent model-run tests of the HTTP API and of the client port found these cases.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 120 denied calls wrote 720 MB to the audit log | `attest_destroyed.group` had no length limit, and denials were limited only in number | That field, `host.dialed_address` and the whole admin request have limits. A denied request above 1 KiB is abbreviated | `TestOversizedFieldIsNotAudited` |
| One HTTP/2 connection took 1.3 GiB | Only the size of one body was limited | Bodies, and then their decoded messages, are charged to the connection and the identity on every path. The peak is now 192 MiB | `TestEveryPathIsBounded` |
| 400 client connections took 1.5 GiB | Each buffered a frame of 1 MiB before any check | A frame above 256 KiB stays in the socket until its identity has memory for it. An identity without rights has 256 connections. The peak is now 262 MiB | `TestLargeFrameWaitsForTheInputBudgetOfItsIdentity`, `TestIdentityWithoutRightsHasFewConnections` |

Each connection has 256 KiB that no other can use, which covers the largest `RENEW` on the client port, and about 4,000 sessions over HTTP.
A first version charged a gzip request only once it was decoded, and 6,000 concurrent ones still took 2 GiB. Bytes are now charged as they are decompressed, and the peak is 560 MiB.
Closing every connection of an identity without rights was rejected: health checks need none, and a denial must name the missing right.

## Costs and limits

- An instance that stalls 64 large frames delays the large frames of its own identity at that gateway, so [identities that can hold locks do not wait](stalled-large-frames.md).
- An identity with rights can still use memory in proportion to `max_connections`: 256 KiB to 1 MiB of input, unsent output and 1,024 HTTP calls for each.
