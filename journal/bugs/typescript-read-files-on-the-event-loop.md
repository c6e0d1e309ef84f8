# A stalled file system blocked a TypeScript client's event loop

- **Found by** an independent model-run test of the clients.
- **Symptom.** While a dial read a certificate from a stalled file, the process renewed nothing, and its loss notices were late.
- **Cause.** The reads were synchronous, because the application may have filled Node's thread pool.
- **Fix.** They use the pool. After 100 ms, a worker thread reads the file too, and the first result counts. A client runs one load at a time, so a stall occupies a bounded number of threads.
- **Cost.** A standby's activation follows the reads instead of overlapping them. With a full pool, a dial takes 100 ms and a worker's start longer.
- **Test.** `stalledFileBlocksNoEventLoop`. Its stall now ends when the event loop has run, so it asserts on no duration.
