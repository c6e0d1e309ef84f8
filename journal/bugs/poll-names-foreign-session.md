# An election poll could name another identity's session

An independent model-run test of access control read a leader's session ID with `GET`, and sent it in another identity's `POLL_ELECTION_SET`.
The status then named the poller as the leader, and the real leader got no more handover requests. No election had two leaders.

**Cause.** The planner attributes locks to members by session ID, and nothing compared that session's identity with the poller's.

**Fix.** The table rejects such a poll with `PERMISSION_DENIED`, before any set's planner sees it. Each poll is checked, so a member that named a session before
it existed is forgotten within 3 s. The cost is one lookup for each poll.

**Test.** `TestPollCannotNameAnotherIdentitysSession`.
