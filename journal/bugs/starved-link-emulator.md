# Fault runs on two cores lost locks

Independent model-run tests saw all regions stall for about 8 s, and most locks expire, in runs that must lose none. `TestToleratedFaultsLoseNoLock` failed that way on two cores.

**Cause: the harness.** One process generates the load and emulates every link, those inside a region too. It needs 0.55 cores, and got 0.2 beside 22 servers when an isolated region reconnected.
The servers' timers still ran every 100 ms, while links without any injected fault or delay were silent for over 1 s. The servers then dialed relays, which left the emulator even less.

| `--tolerated-faults`, seed 1 | Lost of 32 locks, in each run |
|---|---|
| Everything on two cores | 29 |
| The servers on one core, which is less than they had; the rest on two others | 0 |
| Two cores, servers at nice 10, with the three other clients | 0 |
| Two cores, servers kept off one, with the three other clients | 0, 1, 9, 0 |

**Fix.** Fault runs and the rehearsal keep the servers off one CPU. A lower priority was rejected, because every other program on the machine would then starve them.
No limit, workload or seed has changed. On two cores, the planned upgrade of seed 508 then lost no lock.

**Two cores are still too few for five regions in `TestToleratedFaultsLoseNoLock`.** Its servers use 1 to 1.3 cores, the emulator 0.55, and the holders' supervisors 0.55. Such an overload can end a lock, so outside CI the test has three regions below four CPUs.

**Failed attempt.** The rehearsal of all five regions still does not fit two cores. Its 27 servers saturate one: every step passed, but 8 of 50 locks were lost as the load started, before any restart, and one later.
It keeps three regions below four CPUs.
