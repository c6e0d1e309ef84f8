# A group that was added during a manual upgrade removed the way back

**Found by** an independent model-run test of the operator's tools, on processes.

**Shown.** Before `upgrade finish`, `group add` succeeded. Each replica of the new group then failed under the previous release with an unknown format version.

**Cause.** `createStore` saves an empty state at the latest format, whatever the directory's version.

**Fix.** The global leader rejects a new group until the directory has the latest format. Creating the store at the previous format was not chosen,
because `init` reads no directory, and every founder must create the same state.

**Test.** `TestNewGroupWaitsForTheEndOfAnUpgrade`.

**Cost.** No group can be added during an upgrade. A group that is rebuilt with `init --replica-only` still gets the latest format, which is a known issue.
