# node replace blocked a group's recovery, and waited for it

- **Found by** an independent model-run test of the operator's tools, on real processes.
- **Symptom.** After a power failure from which one of three replicas did not return, `node replace` added the new node to the file and then waited forever. Two of four configured nodes cannot recover.
- **Cause.** The command read every group's leader before it planned any step, so it never asked for the new node's start.
- **Fix.** Only the changes of members wait for the leaders.
- **Test.** The cases `no leader yet` and `no leader` of `TestPlanStep`. The tester's script now finishes in 35 s.
