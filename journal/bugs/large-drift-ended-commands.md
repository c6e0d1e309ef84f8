# A large drift bound terminated commands without any fault

An independent model-run test of the operator's tools set `max_clock_drift = 0.5`. `meridian lock --ttl 15s` then exited with 76. That bound cuts a renewal's validity to
a third of the delegation duration, 5 s, but the watchdog sent SIGTERM a quarter of the TTL, 3.75 s, before the deadline.

A gateway now reports its drift bound with its copy of the directory. `meridian lock` scales its margins with at most 1.25 times the longest validity, which changes
nothing under the default bound. Behind a gateway of 0.5.0 it keeps the former margins.

Cost: under a large bound, a command has less time between SIGTERM and SIGKILL: 0.9 s at 0.5.

Test: `TestCommandKeepsItsLockUnderTheLargestClockDrift`.
