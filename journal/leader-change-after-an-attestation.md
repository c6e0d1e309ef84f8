# A global election restarts the wait after an attestation

An independent model-run review of the tests found that `power-failure-with-machines-down` had lost its change of the global leader. With that change,
the first grant comes 39 to 44 s after `attest stopped`, instead of within 30 s. Release 0.5.0 met the bound.

A group measures the wait only while every replica answers as fenced, and an attestation does not count. With a machine down, only the global leader's
own timer remains, and each new leader starts it again. No grant overlaps another.

Failed attempt: counting attested nodes in `refreshQuorumFence` met the bound in 40 seeds, but is not known to be safe. An attested node may still
run, and a measurement can predate the attestation.

Open. Test: the expected failure `TestRecoveryWithMachinesDownEndsOnTimeAfterALeaderChange`.
