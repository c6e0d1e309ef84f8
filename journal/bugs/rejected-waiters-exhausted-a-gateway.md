# Rejected waiters exhausted a gateway's memory

**Found by** an independent model-run test of rights and limits, on processes.

**Shown.** One identity sent waiting acquisitions for sessions that did not exist, 32,000 on each connection. The server ran out of memory after 6 million.

**Cause.** A connection recorded each such session before the owner had seen it. The bound was for one connection, and an identity may have 100,000.

**Fix.** The records are charged to the identity, by the highest size of each map. Above 2^19, a connection keeps only its latest 8 to 16.
Dropping a record at its rejection would have needed the gateway to decode responses, which it only copies.

**Test.** `TestRecordsOfWaitingSessionsAreBoundedForEachIdentity`.
