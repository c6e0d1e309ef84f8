# Three small defects of the clients and of gRPC

**Found by** an independent model-run test of the clients.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Only Java rejected one file with both the certificate and its key | The certificate factory parses every PEM block | Key blocks are removed first | The conformance scenario `OneFileHasCertificateAndKey` |
| A gRPC call with deflate got `INTERNAL` in Python's `grpcio` | Connect's rejection has an empty `Grpc-Encoding`, which the C core cannot parse | The gateway rejects the call itself, with `UNIMPLEMENTED` | `TestUnsupportedCompressionGetsAValidGRPCError` |
| A `KeyboardInterrupt` in the blocking `Client.connect` leaked a thread and three descriptors | It arrived while `Thread.start` waited for the new thread | That thread is told to stop | `test_interrupted_start_leaves_no_thread` |
