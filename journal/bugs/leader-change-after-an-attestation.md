# A global election restarted the wait after an attestation

An independent model-run review of the tests found that `power-failure-with-machines-down` had lost its change of the global leader. With that change,
the first grant came 39 to 44 s after `attest stopped`, instead of within 30 s. Release 0.5.0 met the bound.

A group measures the wait only while every replica answers as fenced, and an attestation does not count. With a machine down, only the global leader's
own timer remained, and each new leader started it again.

Every voter now times the wait from when it applied the round's last report, and tells the leader. That is the event from which the leader counts.

A fault test also took 31 s without an election. The voters began their timeout for missing members only at the attestation; it now includes the time before.

Failed attempt: counting attested nodes in `refreshQuorumFence` met the bound in 40 seeds, but is not known to be safe. An attested node may still
run, and a measurement can predate the attestation.

Tests: the scenario `leader-change-after-attestation`, `TestWaitCountsFromAnyVotersCompletionOfTheRound` and `TestTimeBeforeAnAttestationCountsTowardTheTimeout`.
