# `group add` fired `MeridianLeaseRunningOut`

- **Found by** independent model-run tests of the operator's tools.
- **Symptom.** With a round trip of 250 ms, the replicas of an added group reported no time left for 0.5 s. A scrape in that time fired the alert.
- **Cause.** The directory lists a new group's leases before their first renewal, and the rule has no delay.
- **Fix.** The rule covers only leases that existed 30 s earlier. A `for` clause was rejected, because it would delay a warning that precedes the outage by only 7.5 s.
- **Cost.** The alert also starts 30 s later after a gap in the scrapes of every node.
- **Test.** The case of an added group in `test/deploy/testdata/alerts_test.yml`.
