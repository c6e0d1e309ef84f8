# With inherited open files, process groups outlived their lock

An independent model-run test of `meridian lock` repeated [the descriptor limit's case](groups-beyond-the-descriptor-limit.md) with 24 inherited open files. No pipe holder
started, and steps wrote under the next grant. The watchdog assumed that at most 32 descriptors had other uses, so opening a kill pipe failed before it considered its table full.

It now counts the free descriptors before each kill pipe, and before it starts the command.

Cost: about 20 system calls for each new process group.

Test: `TestGroupsBeyondTheDescriptorLimitEndWithAllOfTheirSupervisors`.
