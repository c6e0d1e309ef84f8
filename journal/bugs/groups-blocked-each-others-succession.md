# Groups on the same machines blocked each other's succession

- **Found by** an independent model-run test of recovery, on real processes.
- **Symptom.** A region with `additional_groups` lost power, and one machine stayed down. Its namespaces were taken over, but none of its groups recovered without an attestation.
- **Cause.** A succession waited until every other group renewed its leases, and the region's other group was waiting for the same.
- **Fix.** Only leases with namespaces count, because no other needs a takeover.
- **Test.** The scenario `succession-of-shared-machines`.
