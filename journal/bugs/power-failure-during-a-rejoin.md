# A power failure during a rejoin needs an attestation (open)

- **Found by** an independent model-run review of the simulated operator, which attested a node that had its first disk and machine in `random` seed 346.
- **Symptom.** A member reboots while another is down, so it rejoins. The group commits that entry, and loses power before the member has stored it. Every machine returns, but the group serves only after the `attest stopped` that `status` prints.
- **Cause.** The member's store is then older than its name's last rejoin, exactly like that of a machine that was replaced. Its successor might serve behind a split.
- **Not fixed.** The store would have to record each request to rejoin before it is sent. That would be safe: such a store proves as much as one that has the entry, namely the same machine and no later rejoin.
  It needs a new file in the store, and a sync before each request. The window is normally one round trip and one sync, and `status` names the remedy, so it was not tried.
- **Test.** `TestGroupServesAfterAPowerFailureDuringARejoin`, an expected failure. The scenario passes if the member gets the entry first.
