# Two checks had become weaker, and a fault run could miss its extension

| Check | What it excused | Now |
|---|---|---|
| The availability oracle | An owner could keep a secondary whose machines ran, but which had no leader after a reboot. Only the bound on remote grants applied, which is over 2 s longer and needs a remote gateway | The exemption needs a leader |
| `TestSafetyCodeReadsNoWallClock` | Any regional file could set a deadline from the history's wall times, under names that the pattern lacked. It also omitted the four packages of the lock table and the election sets. No code did so | Only listed files may name a wall time, and those packages are included |
| The coverage of a fault run | Nothing, but it failed a slow run. The extension needs 500 grants, which were counted when the last faults started, and not when they ended 16 s later | They are counted at both times. A cluster that grants too little still gets no extension |

The simulator's replicas keep no history, so it never gives them a wall clock that jumps. Inside the listed files, only review keeps wall times from deadlines.
