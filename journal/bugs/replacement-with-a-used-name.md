# `node replace` waited forever for a node whose name had a certificate

**Found by** an independent model-run test on real processes, with three regions of three nodes under a checked load.

| Case | Symptom | Fix |
|---|---|---|
| The new name had a certificate: a revoked one of a retired node, one for a mistyped `--host`, or a client's | The command kept it. With a revoked one, the node started, its peers rejected it, and the command asked without end to start it | It checks the certificate before it edits the file, and names the cause |
| The endpoints listed only the old node | After that node stopped, the command could wait without end, and advised the same command again | It says to use other endpoints. It cannot switch, because the topology has no client addresses |
| The last line advised `certs revoke OLD` | That command fails without `--config` | The line has the flag |

**Rejected.** Reissuing the certificate: the file may be a client's, and is the only record of its serial number.

**Not changed.** An identity without the `admin` right is rejected only at the first change of members, after the file was edited and the new node started.
No query reports an identity's rights, and a run with the right identity continues from there.

**No lock was lost or held twice** with: SIGKILL of the command at random times; the new node dying before or after its vote, and returning empty or never;
another replica dying midway; an old node that was frozen, or returned midway or afterwards; a one-node cluster. Every file had comments, CRLF and a byte order mark.
