# node replace acted before it checked its right

**Found by** an independent model-run test of the operator's tools, on processes.

**Shown.** With only `read`, the command edited the file, issued a certificate, and had every node reloaded. Only then did it exit with 77.

**Cause.** Its first request that needs `admin` was the change of members.

**Fix.** It first requests a ticket for that change, which has no effect. The Go client ignored a caller's `request_ticket` and performed the action, so it now stops at the ticket.

**Test.** `TestNodeReplaceChecksItsRightBeforeTheFirstStep`.
