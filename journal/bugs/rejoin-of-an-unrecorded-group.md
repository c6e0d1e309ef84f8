# A new group needed an attestation after a power failure during a rejoin

- **Found by** the simulator's random scenarios.
- **Symptom.** A group that the directory did not list had no leader after a power failure, although every machine had returned.
- **Cause.** One member's store lacked its own rejoin entry, so it looked replaced. The entry shows that machine and store are the same, but only in a group whose machines had been named once.
- **Fix.** Every rejoin entry has the member's machine and store. They restrict nothing until a leader names the machines.
- **Cost.** A leader of release 0.7.0 takes such a machine as named. While it leads a group that was never recorded, that member cannot move to another machine.
- **Test.** The scenario `rejoin-of-unrecorded-group`, which was an expected failure.
