# Late takeovers after a one-way cut

**Found by** an independent model-run test of the global tier.

**Symptom.** A region that could send but not receive was taken over after 32 s, or 38 s with leader changes, instead of 17 to 22 s.

**Cause.** Its leader requested promises for a whole duration after the last answer, and each new leader for another.

**Fix.** A leader changes to dry runs 2.5 s after the last answer of a quorum arrived, and a new leader starts with one. An answered dry run is followed by a renewal at once.
The timeout counts from the arrival, not the send time, so a long round trip does not prevent renewals.

**Cost.** A new leader's first renewal, and the first after a cut of more than 2.5 s, take one more round trip.

**Test.** `TestUnansweredLeaderSoonRequestsNoPromise`.
