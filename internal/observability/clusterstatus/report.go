// Package clusterstatus reports who owns each namespace, whether the cluster is
// healthy, and why a lock is not being granted.
//
// A report is the view from one gateway. It needs no quorum, so it is available
// in a partition, where it may be stale.
package clusterstatus

import "time"

// Report describes a cluster. Its JSON form is the output of `status --json`.
type Report struct {
	// Healthy is true if there are no warnings.
	Healthy bool   `json:"healthy"`
	Health  Health `json:"health"`
	// Summary says in one line what is down and how much serves.
	Summary              string `json:"summary"`
	Gateway              string `json:"gateway"`
	GatewayRegion        string `json:"gateway_region"`
	DirectoryIndex       uint64 `json:"directory_index"`
	DelegationDurationMs uint32 `json:"delegation_duration_ms"`
	// FastDurationMs is 0 until the cluster has the fast policy.
	FastDurationMs uint32        `json:"fast_duration_ms"`
	Global         Consensus     `json:"global"`
	Regions        []Region      `json:"regions"`
	Groups         []Group       `json:"groups"`
	Links          []Link        `json:"links"`
	Namespaces     []Namespace   `json:"namespaces"`
	Warnings       []Warning     `json:"warnings"`
	Risks          []Risk        `json:"risks"`
	ElectionSets   []ElectionSet `json:"election_sets"`
	// Takeovers lists those of the last hour, and older ones whose namespaces have not returned.
	Takeovers []TakeoverEvent `json:"takeovers"`
	// ReachableGateways are the gateways that answered.
	ReachableGateways []string `json:"-"`
	// Releases lists the nodes that answered, by the release that they run.
	Releases []Release `json:"releases"`
	// UnaddedGroups have running replicas, but are not in the directory.
	UnaddedGroups []Group `json:"unadded_groups,omitempty"`
	// RecoveryRemainingMs is the rest of the wait of a new or recovering global log.
	RecoveryRemainingMs uint32 `json:"recovery_remaining_ms,omitempty"`
	// NodesToAttest are the nodes for whose `attest stopped` the cluster waits.
	NodesToAttest []string `json:"nodes_to_attest,omitempty"`
}

// Region is a region or a witness site.
type Region struct {
	Name string `json:"name"`
	// Reachable is true if any of its nodes answered.
	Reachable bool `json:"reachable"`
}

// Consensus describes a Raft group of either tier.
type Consensus struct {
	// Leader is empty if no member that answered leads.
	Leader  string   `json:"leader"`
	Term    uint64   `json:"term"`
	Members []Member `json:"members"`
	// QuorumSize is the number of voting members that the group needs.
	QuorumSize int `json:"quorum_size"`
}

// CountVoting returns the number of members that vote now.
func (c Consensus) CountVoting() (count int) {
	for _, member := range c.Members {
		if member.IsVoting() {
			count++
		}
	}
	return count
}

// isCutFromLeader reports whether member campaigns although the group has a leader.
func (c Consensus) isCutFromLeader(member Member) bool {
	return c.Leader != "" && member.State == "candidate"
}

// Member is one replica or voter.
type Member struct {
	Node   string `json:"node"`
	Region string `json:"region"`
	// State is a ConsensusStatus.state, MemberUnreachable or MemberDestroyed.
	State   string `json:"state"`
	Witness bool   `json:"witness,omitempty"`
	// Attested is true if an operator has attested that the node is destroyed.
	Attested     bool     `json:"attested,omitempty"`
	AppliedIndex uint64   `json:"applied_index"`
	AwaitedNodes []string `json:"awaited_nodes,omitempty"`
	// UnverifiedNodes answer, but another machine may run under their names.
	UnverifiedNodes []string `json:"unverified_nodes,omitempty"`
	// Counters are totals since the node started, by metric name.
	Counters map[string]uint64 `json:"counters,omitempty"`
	// isUnconfigured is true if the gateway's configuration does not give the node this role.
	isUnconfigured bool
	// isWithoutMajority is true if the member has no log, or too few others have its log.
	isWithoutMajority bool
}

// States of a member that did not answer.
const (
	MemberUnreachable = "unreachable"
	MemberDestroyed   = "destroyed"
)

// IsVoting reports whether the member takes part in elections and commits.
func (m Member) IsVoting() bool {
	return m.State == "leader" || m.State == "follower" || m.State == "candidate"
}

// Group is a regional group.
type Group struct {
	Name      string `json:"name"`
	Region    string `json:"region"`
	Draining  bool   `json:"draining"`
	Destroyed bool   `json:"destroyed"`
	Consensus
}

// Link is the route, direct or relayed, from a gateway to a group's leader.
type Link struct {
	FromRegion  string `json:"from_region"`
	ToRegion    string `json:"to_region"`
	ToGroup     string `json:"to_group"`
	Reachable   bool   `json:"reachable"`
	RoundTripUs uint32 `json:"round_trip_us"`
	// BaseRoundTripUs is the lowest round trip of the last hour or two. Slow is set if those of the last seconds are far above it.
	BaseRoundTripUs uint32 `json:"base_round_trip_us,omitempty"`
	Slow            bool   `json:"slow,omitempty"`
	// Relay is the node of a third region that carries the traffic, if any.
	Relay string `json:"relay,omitempty"`
}

// NamespaceState says whether a namespace serves, or why it does not.
type NamespaceState string

// Namespace states. Namespace.DescribeState explains each.
const (
	StateServing      NamespaceState = "serving"
	StateActivating   NamespaceState = "activating"
	StateMoving       NamespaceState = "moving"
	StateFrozen       NamespaceState = "frozen"
	StateDeleting     NamespaceState = "deleting"
	StateNoOwner      NamespaceState = "no-owner"
	StateRecovering   NamespaceState = "recovering"
	StateNoLease      NamespaceState = "no-lease"
	StateUnregistered NamespaceState = "unregistered"
	StateNoLeader     NamespaceState = "no-leader"
	StateUnreachable  NamespaceState = "unreachable"
)

// Namespace describes a namespace and its delegation.
type Namespace struct {
	Name             string         `json:"name"`
	Region           string         `json:"region"`
	Group            string         `json:"group"`
	HomeGroup        string         `json:"home_group"`
	DestinationGroup string         `json:"destination_group,omitempty"`
	Policy           string         `json:"policy"`
	Epoch            uint64         `json:"epoch"`
	State            NamespaceState `json:"state"`
	// LeaseDurationMs is the duration of the namespace's policy.
	LeaseDurationMs uint32 `json:"lease_duration_ms"`
	// LeaseRemainingMs is nil if the lease is pinned or its holder did not answer.
	LeaseRemainingMs *uint32 `json:"lease_remaining_ms"`
	SessionCount     uint64  `json:"session_count"`
	LockCount        uint64  `json:"lock_count"`
	WaiterCount      uint64  `json:"waiter_count"`
	// RequestsPerSecond counts writes and reads.
	RequestsPerSecond uint32 `json:"requests_per_second"`
	// Takeover is set while the owner does not serve.
	Takeover *Takeover `json:"takeover,omitempty"`
	// TakenOverAt is the time of the last takeover, if that is known.
	TakenOverAt time.Time `json:"taken_over_at,omitzero"`
	// LostHoldAgeMs is set while a takeover or recovery, that long ago, may have lost minimum holds that still last.
	LostHoldAgeMs uint32 `json:"lost_hold_age_ms,omitempty"`
	// MaxTTLMs is the longest TTL of a new session.
	MaxTTLMs uint32 `json:"max_ttl_ms"`
	// HistoryRetentionMs and HistoryMaxSize are set while the namespace records its grants.
	HistoryRetentionMs uint64 `json:"history_retention_ms,omitempty"`
	HistoryMaxSize     uint64 `json:"history_max_size,omitempty"`
	// ResidualValidity is set while deadlines from before a change of owner may not have passed.
	ResidualValidity *ResidualValidity `json:"residual_validity,omitempty"`
	// Secondary and OwnerLoss are set only under the fast policy.
	Secondary *Secondary `json:"secondary,omitempty"`
	OwnerLoss *OwnerLoss `json:"owner_loss,omitempty"`
}

// ElectionSet describes the elections that one service spreads over its instances.
type ElectionSet struct {
	Namespace            string `json:"namespace"`
	Name                 string `json:"name"`
	MemberCount          uint32 `json:"member_count"`
	FailingMemberCount   uint32 `json:"failing_member_count"`
	ElectionCount        uint32 `json:"election_count"`
	LeaderlessCount      uint32 `json:"leaderless_count"`
	PendingHandoverCount uint32 `json:"pending_handover_count"`
	// LeaderlessElections names the first few.
	LeaderlessElections []string `json:"leaderless_elections,omitempty"`
	// UnresponsiveLeaderCount counts the elections whose lock is held, but not by a member that polls.
	UnresponsiveLeaderCount uint32 `json:"unresponsive_leader_count"`
}
