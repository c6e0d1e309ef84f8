package lockstate

import (
	"log/slog"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// GatewayID is a replica's own number for a gateway. 0 is unknown.
type GatewayID uint32

// Route locates a client connection.
type Route struct {
	Gateway    GatewayID
	Connection protocol.ConnectionID
}

// Output receives a leader's messages for gateways.
type Output interface {
	// SendResponse must not retain response.
	SendResponse(route Route, response *meridianv1.Response)
	SendChange(gateway GatewayID, change *peerpb.LockChange)
	// CompleteBatch follows the last response to a batch.
	CompleteBatch(gateway GatewayID, batchID uint64)
	// DelayBatch precedes CompleteBatch if some responses to the batch wait for a secondary.
	DelayBatch(gateway GatewayID, batchID uint64)
	SendCopyReply(node, group string, reply *peerpb.CopyReply)
	SendImportReply(node, group string, reply *peerpb.ImportReply)
}

// PolicyCount is the length of an array that is indexed by policy.
const PolicyCount = meridianv1.Policy_POLICY_FAST + 1

// Context is a replica's local knowledge while it applies an entry or answers
// reads. It shapes responses and session timeouts, never the replicated state.
type Context struct {
	// Now must be read after the entry committed, unless its leader applies it early, or after the read was confirmed.
	Now    clock.Instant
	Drift  clock.Drift
	Region string
	Term   uint64
	// Index is that of the entry in progress. Unlike the other fields, it is the same on every replica.
	Index uint64
	// SharedAt is when the leader proposed the entry or shared the renewals. No other replica saw them earlier.
	SharedAt clock.Instant
	// UncommittedSince is when a leader proposed the first uncommitted entry that it has applied, or 0.
	UncommittedSince clock.Instant
	// IsCommitStalled is set once that entry has waited for so long that a further one would probably wait too.
	IsCommitStalled bool
	// StallStart and StallEnd are UncommittedSince and Now of the last context with IsCommitStalled, or bound a later pause of the leader.
	StallStart, StallEnd clock.Instant
	// LeaseMilliseconds is how long each lease runs from Now on a client's clock.
	LeaseMilliseconds [PolicyCount]uint32
	// NoLeaseStatus answers requests for a namespace whose lease does not run.
	NoLeaseStatus meridianv1.Status
	GetGatewayID  func(node string) GatewayID
	// GetRegionName returns "" for an unknown region.
	GetRegionName func(protocol.RegionID) string
	// GetLeaseAnswerTime returns the send time of the last lease request that a quorum has answered.
	GetLeaseAnswerTime func(meridianv1.Policy) clock.Instant
	// Stamp is for the next entry that the leader encodes.
	Stamp EntryStamp
	// Output is nil unless the replica leads.
	Output Output
	// Logger may be nil.
	Logger *slog.Logger

	event meridianv1.Response
	// BudgetShift halves the budgets of ListTimeoutCommands that many times, up to MaxBudgetShift.
	BudgetShift int
	// receivedSetLists is indexed by the sending group. It outlasts a restored state.
	receivedSetLists map[string]receivedSetList
}

func (c *Context) logWarning(message string, attributes ...any) {
	if c.Logger != nil {
		c.Logger.Warn(message, attributes...)
	}
}

// getLeaseMilliseconds returns 0 for a suspended table, which no lease covers.
func (c *Context) getLeaseMilliseconds(table *Table) uint32 {
	if table.Namespace.SuspendedGroup != "" {
		return 0
	}
	return c.LeaseMilliseconds[table.Namespace.Policy]
}

// getValidityMilliseconds bounds the validity of a session that does not outlast the fast lease. A takeover outwaits the overrun. Guard VALIDITY_LIMIT.
func (c *Context) getValidityMilliseconds(table *Table) uint32 {
	leaseMilliseconds, namespace := c.getLeaseMilliseconds(table), table.Namespace
	if namespace.MaxTtlMs == 0 || leaseMilliseconds == 0 || table.current == nil {
		return leaseMilliseconds
	}
	if !isFast(namespace) { // Guard LOCAL_CAPPED.
		leaseMilliseconds += namespace.LeaseOverrunMs
	}
	return min(leaseMilliseconds, namespace.MaxTtlMs)
}
