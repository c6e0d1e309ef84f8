# A region with the global majority was called cut off

- **Found by** an independent model-run test of `status`.
- **Symptom.** With one region and its stopped witness, the status page said that other regions may have taken the namespaces over.
- **Cause.** A region counted as cut off whenever no other site answered.
- **Fix.** It must also lack the global majority.
- **Test.** `TestRegionWithTheGlobalMajorityIsNotCutOff`.
