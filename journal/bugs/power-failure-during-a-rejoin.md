# A power failure during a rejoin needed an attestation

- **Found by** an independent model-run review of the simulated operator, which attested a node that had its first disk and machine in `random` seed 346.
- **Symptom.** A member reboots while another is down, so it rejoins. The group commits that entry, and loses power before the member has stored it. Every machine returns, but the group serves only after the `attest stopped` that `status` prints.
- **Cause.** The member's store is then older than its name's last rejoin, exactly like that of a machine that was replaced. Its successor might serve behind a split.
- **Fix.** The membership names each member's machine and store, so a rejoin with both unchanged replaces nothing. The scenario is `power-failure-during-rejoin`.
- **Open.** A group whose machines were never named has neither, as `random-unattended` seed 7000049 found for a group that was not in the directory. The store would have to record each request to rejoin before it is sent.
  That needs a new file and a sync before each request, for a window of one round trip in a group that has no locks yet, so it was not built.
  `TestUnrecordedGroupRecoversFromAPowerFailureDuringARejoin` is the expected failure.
- **Also open.** In `random-reverts` seed 7500041, a member moved an abandoned store aside, and was later reverted to an image of it while a minority was down. The guard `SAME_STORE` then asks for an attestation.
  Without that guard, a rebuilt machine with its predecessor's hardware ID gives two holders, so it stays. `TestGroupRecoversAfterARevertToAReplacedStore` is the expected failure.
