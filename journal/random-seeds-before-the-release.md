# Random seeds before the release

10,295 new seeds ran on four successive builds from 088b7e0b5 to 51fb25ac3, 3,085 of them on the last. None gave a wrong answer.

| Scenario | Seeds |
|---|---|
| `random` | 3,500 |
| `random-reverts` | 3,020 |
| `random-secondaries`, `random-secondary-mixes` | 1,160 and 300 |
| `random-long-ttls` | 695 |
| `random-unattended` | 680 |
| `random-interrupted-moves` | 540 |
| `random-rollbacks`, `random-mistakes`, `random-outages` | 200, 100 and 100 |

Two seeds failed a liveness check, because [a store looked replaced](bugs/power-failure-during-a-rejoin.md) and no operator attested it. Both are known issues.
A seed of `random` took about 0.9 s of a busy core, and one of `random-long-ttls` about 4 s.
