# A rejected list change ended terms

An independent model-run test of electors changed a list in a set that was near its limit. The call failed with `FAILED_PRECONDITION`,
but the terms of the elections that the rejected list omitted had ended.

Every client stopped those campaigns before the planner answered, and kept offering a rejected list, so it could also take effect later.
Clients now stop them once the planner has accepted the list, and return to the last accepted one after a rejection.

The cost is that a removed election's term lasts one round trip longer, or until an outage or the grant ends.

Test: the first vector of `test/conformance/vectors/list_changes.yaml`. `TestElectorQueuesForAnAddedElectionOnlyOncePrepared` required the early stop, and now forbids it.
