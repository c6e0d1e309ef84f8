# The rollout evicted a server just after a machine had failed

An independent model-run test of the operator's tools cut a machine's power during `rollout.sh`. The script evicted a second of three servers, and the region lost its locks.
A dead kubelet reports nothing, so its pod stays ready for about 50 s, and both the script and the disruption budget trusted that.

Before each eviction, the script now gets `/healthz` of every ready pod through the API server's proxy, and waits unless all answer. The reproduction's pods had
no addresses, so it was rerun with each server's probe port on its own address.

A review found three gaps in the first fix. It only warned if no server answered, as without the right to use the proxy. It also evicted an unready pod without a probe,
although that server can still vote. In a pod, every probe failed, because `--request-timeout` makes `kubectl` ignore the service account; there the script uses `timeout`.

Cost: without `pods/proxy`, or behind a firewall, the script waits, and an operator must delete the pods.

Tests: `TestHelmRolloutWaitsForAFailedMachineWhosePodIsReady` and `TestHelmRolloutRunsInAPodWithAServiceAccount`, through a real API server's proxy.
