# `certs --reissue` replaced a certificate that it could not revoke

**Found by** a model-run review of the code, and by an independent model-run test of the operator's tools.

**Symptom.** With a leaf after its authority, or a damaged certificate in the file, `--reissue` exited with 0 and overwrote the only record of the serial number. The previous certificate still took locks.

**Cause.** The command only printed the error from reading the serial number. In a file with two leaves, it revoked the first and reported nothing.

**Fix.** It reads every serial number first, and replaces nothing if one is unreadable or ambiguous.

**Cost.** Replacing a damaged file needs `--keep-previous`, or its deletion.

**Test.** `TestReissueReplacesNothingUnlessItCanRevoke`.
