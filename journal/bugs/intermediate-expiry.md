# Intermediates that expired without an alert

**Found by** an independent model-run test of the operator's tools.

**Symptom.** An intermediate expired before its leaves. Every new connection then failed, and the expiry metric had reported a year.

**Cause.** The metric and the log's warning read only the leaf and `ca.crt`.

**Fix.** Both use the earliest expiry of the chain, for nodes and for connected clients.

**Test.** `TestReportedExpiryCoversTheIntermediate`.
