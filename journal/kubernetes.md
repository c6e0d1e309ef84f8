# Packaging: Kubernetes, systemd and the test server

## Who runs init

`init` on a node that lost its disk makes it a founder again. One such node rejoins, but a majority of them would start a second log. A pod sees
only an empty volume, and cannot tell why it is empty.

| Option | Result |
|---|---|
| An init container that formats an empty volume | The usual pattern, and exactly the fault. |
| The same behind a flag | Nothing makes the operator turn the flag off, because the cluster works with it on. |
| Helm hook jobs | Helm runs hooks one after another. The scheduler ignores finished pods, so it would not spread the volumes over zones. |
| **A release either initializes or serves** | Chosen. The flag cannot be forgotten, since no server runs with it. It costs a second command. |

The first version had a hole: `helm rollback` to revision 1 applies the stored jobs without rendering, so none of the template's refusals run. The
jobs now read their configuration from a hook object, which each upgrade empties and no rollback restores.

## Other choices

- **The chart reads the ordinary configuration file** instead of generating one from values. `certs init` needs that file anyway, and
  the regions of one cluster, which are usually separate Kubernetes clusters, must have the same copy.
- **Servers watch the file.** A checksum annotation that restarts the pods deadlocks when a node is added: the rollout waits for the new pod,
  which is not ready until the old pods know it. The image has no shell that could send SIGHUP.
- **Probes have their own plaintext port.** Making the client certificate optional on the HTTPS port was less code, but would have exposed
  the HTTP/2 parser to anyone. An exec probe would start a process every 2 s.
- **Markers are in an `emptyDir`.** A host path would also survive the recreation of a pod, but the baseline security standard forbids it. Losing a
  marker is safe, and a rolling restart loses only one at a time. The default has [since changed](bugs/shared-marker-directory.md).
- **One headless Service lists unready pods too.** Peers must reach a node before it can be ready, and clients then get the cause of an
  outage from a gateway instead of a DNS error.

## Testing without a container engine

The test starts etcd, the API server, the scheduler and the controllers, and registers nine machines that have no kubelet. Admission, zone spreading and
eviction are therefore real. It then runs each scheduled pod's command as a process. The whole test took 23 s on 3 cores.

The systemd units had the same gap: the agent's unit had never been run, and `~@privileged` denied the `chown` of `--socket-group`. Skipping the call
when the group already matches would have fixed the shipped unit and still failed for any other group, so the unit allows `@chown`. The test expands
each unit's filter with `systemd-analyze`, and kills the process on a denied call, which also reveals calls whose error is ignored. It found no
second one. It does not emulate the units' mount namespaces.

## The test server

The helpers execute the binary instead of linking the server. A user's Go module thus gains no dependency, and all languages share one
implementation. The server ends when its standard input does, which works in every language and also when the test process is killed.

It first skipped the round of reports, and started in 0.44 s. With the bootstrap of `init` it took 1.5 s. The log showed a gap of 1.06 s after the
round: the global leader had proposed the group's registration while the log was frozen, the log had rejected it, and the leader then suppressed the
same command for 0.8 s. Not proposing it while frozen gave 0.73 s in the slowest of 30 starts. Most of the rest is two report intervals of 250 ms.
