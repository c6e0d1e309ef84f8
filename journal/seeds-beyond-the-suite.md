# Two scenarios fail in seeds that the suite does not run

A change that only added messages shifted every simulated run, and two directed scenarios then failed. They fail without that change too, in other seeds. So they pass in the suite by chance.

| Scenario | Failure | c7f424d5 | After the later fixes |
|---|---|---|---|
| `fast-holder-on-isolated-leader` | The holder has not left the gateway in time | 2 of 100 seeds | 8 of 100 |
| `local-client-in-remote-overload` | A local cycle takes 70 ms, against 60 | 1 of 20 | 3 of 20 |

Neither is traced, and a regression is not excluded. Each has an expected failure that runs more seeds. Other scenarios may hide rare failures in the same way.
