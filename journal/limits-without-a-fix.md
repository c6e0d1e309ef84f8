# Known issues that became limits of the fault model

Seven known issues had no proposed fix. Each stayed an expected failure until an independent model-run review had looked for one.

| Issue | Verdict | What remains tested |
|---|---|---|
| Work that ignores a loss notice; Java's interruptions at the thread limit | No runtime can preempt a thread. A reserved thread per campaign would halve the capacity | Listeners and stop causes are on time |
| All three supervisors are killed | No process is left to act. ptrace, seccomp and PID namespaces each break working commands | Registered process groups end |
| Two are killed, and the third has inherited children | **Fixable, and fixed.** The supervisor was alive, and spared every descendant instead of only the inherited trees | `TestSupervisorWithInheritedChildrenEndsANewProcessGroup` |
| A slow reader of a watch stream | Slow and prompt readers send the same bytes, and delivered bytes cannot be recalled | |
| Slow disks | A vote and a commit are two serial syncs. The first wording, "within about a second", would have excused what works today, so it was replaced | `leader-change-on-slow-disks`, `very-slow-syncs` |
| Ignored signals | Go's runtime keeps the old disposition in a private variable, and the linker rejected reading it. cgo would end the static binary | |
| A delay spike reorders waiters | Keeping the order would idle a free lock for every dead waiter | `waiter-behind-delay-spike`: the passed waiter is next |
| A paused virtual machine | A check against another clock races with a pause after it | |

The fix has a cost: an orphan of an inherited child dies with the command, if both the reaper and the watchdog are killed.

The audit log's two rows, of the lowest class, became one sentence: `status` reports the last write, and the gateway rejects an action that it cannot record.
