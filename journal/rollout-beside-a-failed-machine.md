# The rollout evicted a server just after a machine had failed

An independent model-run test of the operator's tools cut a machine's power during `rollout.sh`. The script evicted a second of three servers, and the region lost its locks.
A dead kubelet reports nothing, so its pod stays ready for about 50 s, and both the script and the disruption budget trusted that.

Before it evicts a ready pod, the script now gets `/healthz` of every server through the API server's proxy, and waits unless all answer. The reproduction's pods had
no addresses, so it was rerun with them added.

Cost: the script needs `pods/proxy`. If no server has ever answered, as behind a firewall, it warns and relies on readiness, because it could otherwise never finish.

Test: `TestHelmRolloutWaitsForAFailedMachineWhosePodIsReady`.
