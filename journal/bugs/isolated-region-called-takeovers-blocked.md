# A cut-off region called other regions' takeovers blocked

- **Found by** a model-run test of the status page in a browser.
- **Symptom.** Its page said "takeover blocked" for namespaces that the other side served.
- **Cause.** The report treated a global majority that it cannot see as one that does not exist.
- **Fix.** It says "takeover unknown from here". If no other region answers, the summary says that this one seems cut off, and the page links to a gateway of each other region.
- **Tests.** `TestIsolatedRegionCallsNoTakeoverBlocked`, `TestPageOfAnIsolatedRegionLinksToTheOthers`.
