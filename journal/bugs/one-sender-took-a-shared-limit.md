# One sender could take all of a shared limit

- **Found by** an independent model-run reading of the limits. None of the three was reproduced on separate processes.
- **Symptom.** One reader could take all 32 sampling windows of a group. Namespace reports could take all proposals of the global leader, so that admin calls and registrations waited. A failover list could repeat a region 64 times, in each namespace of the directory.
- **Cause.** The first two limits served whoever came first. Only the configuration file was checked for repeated regions.
- **Fix.** A reader takes a window from an identity that has two more. 256 further proposals are closed to namespace reports. The global leader rejects a repeated region.
- **Test.** `TestReadersShareTheSamplingWindows`, `TestNamespaceReportsLeaveProposalsForAdminCalls` and `TestRepeatedFailoverRegionIsRejected`.
- **Cost.** A `top` of many namespaces may lose a window to another identity.
