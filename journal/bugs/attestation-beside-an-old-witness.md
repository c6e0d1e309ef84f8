# `attest stopped` failed while a witness ran 0.5.0

**Found by** an independent model-run test of recovery during an upgrade.

**Symptom.** The command exited with 73 and advised a repetition, although every upgraded member had the attestation.

**Cause.** It sent the attestation to every member. A follower of 0.5.0 rejects the unknown action as one for the global leader.

**Fix.** Through an upgraded gateway, the command skips members of 0.5.0, which never wait for it. It fails if no upgraded member answers.
Once any member has accepted it, a failure exits with 69, which means an unknown outcome. That costs nothing.

**Tests.** `TestAttestationSkipsMembersOfThePreviousRelease` and `TestPartlyAcceptedAttestationIsNoRejection`.
