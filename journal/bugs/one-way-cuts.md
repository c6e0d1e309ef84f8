# Late takeovers after a one-way cut

**Found by** an independent model-run test of the global tier.

**Symptom.** A region that could send but not receive was taken over after 32 s, or 38 s with leader changes, instead of 17 to 22 s.

**Cause.** Its leader requested promises for a whole duration after the last answer, and each new leader for another.

**Fix.** A leader changes to dry runs 2.5 s after the last answer of a quorum arrived. A follower estimates that time from its copy of the deadline, so an election does not restart it. An answered dry run is followed by a renewal at once.
The timeout counts from the arrival, not the send time, so a long round trip does not prevent renewals.

**Rejected.** Starting every leader with a dry run costs a round trip when a short lease has the least margin.

**Cost.** The first renewal after 2.5 s without an answer takes one more round trip.

**Test.** `TestUnansweredLeaderSoonRequestsNoPromise`.
