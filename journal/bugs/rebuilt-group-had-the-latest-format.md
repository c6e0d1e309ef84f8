# A group that was rebuilt during a manual upgrade could not go back

- **Found by** a model-run review of manual upgrades, as a known issue.
- **Symptom.** After `init --replica-only` of the new release, the previous one exited with `format version is 7; this release reads versions 1 to 6`.
- **Cause.** Every new regional log started at the latest format.
- **Fix.** Every new regional log starts at the previous release's format, and its leader raises that by the ordinary rule. A choice by `MERIDIAN_UPGRADE` or by the directory
  was rejected: `init` has no directory, and founders that choose differently would have different states under one log.
- **Cost.** A new group logs an upgrade entry before it registers. Each release that raises the format must also raise `foundingVersion`.
- **Tests.** `TestRebuiltGroupKeepsThePreviousFormatInAManualUpgrade` and `TestRebuiltGroupReturnsToThePreviousRelease`.
