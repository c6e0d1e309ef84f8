package directory

// LatestVersion is the newest format version of the global log that this release
// reads. A new log starts at it. Directory.Version has the version in force.
// Only the upgrade compares versions with it: each rule has its own constant.
const LatestVersion = 6

// RecoveryVersion is the first format version with log IDs, recovery rounds, and
// token ranges that follow the wall clock.
const RecoveryVersion = 2

// ReinstatementVersion is the first format version in which a revoked lease that has
// not timed out can be renewed and reinstated.
const ReinstatementVersion = 3

// MachinesVersion is the first format version that records the machine of each voter of either tier.
const MachinesVersion = 5

// SuccessionVersion is the first format version in which a new history may register while the replaced one still runs.
const SuccessionVersion = 6

// MinimumHoldVersion is the first format version with minimum holds, and with Directory.may_replace_cluster.
const MinimumHoldVersion = 5

// FastPolicyVersion is the first format version with POLICY_FAST.
const FastPolicyVersion = 5

// GroupReturnVersion is the first format version in which a group can return from another log or branch without restarting the log.
const GroupReturnVersion = 6
