// Package protocol holds what clients, gateways and replicas must agree on:
// limits, validation, the token layout and the framing of messages.
package protocol

import "time"

// Limits on client input.
const (
	MaxNamespaceLength = 63
	MaxNameLength      = 512
	MaxLabelLength     = 128
	MaxValueSize       = 4096
	// MaxLocksPerAcquire bounds one all-or-nothing acquisition.
	MaxLocksPerAcquire = 32
	// MaxPermits bounds the number of permits of one lock.
	MaxPermits = 10_000
	// MaxDescribedHolders bounds LockState.holders.
	MaxDescribedHolders = 16
	// MaxSessionsPerRenewal bounds one RENEW request.
	MaxSessionsPerRenewal = 8192
	// MaxWaitersPerSession bounds one session's queue positions in a namespace.
	MaxWaitersPerSession = 16384
	// MaxLocksPerSession bounds one session's locks in a namespace.
	MaxLocksPerSession = 1 << 20
	MaxNamespaceCount  = 1 << 16
	MaxPageSize        = 1000
	// A page takes no further item once it has MaxPageBytes, or after a scan of
	// MaxScannedRecords. That bounds the time for which it occupies a leader.
	MaxPageBytes      = 128 << 10
	MaxScannedRecords = 1 << 14
	// MaxAcquireIDRanges bounds one session's record for Request.single_use.
	MaxAcquireIDRanges = 1024
	// MaxRequestID bounds the ID of a session command.
	MaxRequestID uint64 = 1<<63 - 1
	// MaxFrameSize bounds the payload of a frame on a client connection.
	MaxFrameSize = 1 << 20
	// AnyIncarnation matches every incarnation in a CANCEL with existing_only. A group below
	// format version 5, which would count that CANCEL as a renewal, rejects it.
	AnyIncarnation = 1<<63 - 1
	// MinSessionTTL is the shortest TTL. The longest is a setting of each namespace.
	MinSessionTTL = time.Second
	// MaxMinHold bounds the minimum hold of an acquisition.
	MaxMinHold = 24 * time.Hour
	// RenewalsPerTTL is how often a client renews a session. Less frequent renewals cause log writes.
	RenewalsPerTTL = 5
	// MaxValidity bounds the validity in any response, except in a namespace with LongPrefix. A global log that may have lost entries
	// waits for this long, so it can be raised only with a new format version.
	MaxValidity = 20 * time.Second
	// MaxDelegationDuration was also the bound on validity before global format version 3.
	MaxDelegationDuration = time.Minute
)

// WatchSubscriptionTTL is how long a leader keeps a gateway's feed of changes after
// the last request for it.
const WatchSubscriptionTTL = 10 * time.Second

// FeedWindow is the size of the states that a leader pushes to a feed after each refresh, in bytes.
const FeedWindow = 2 << 20

// MaxWatchLag is how long a gateway or a client lets a watch go without a confirmation
// before it reports the watch as stale.
const MaxWatchLag = 3 * time.Second

// ResponseTimeout is how long a client waits for a response before it sends the request again.
const ResponseTimeout = 12 * time.Second

// MaxAbandonmentLead is how long before its deadline a client may send ABANDON_SESSION.
const MaxAbandonmentLead = 50 * time.Millisecond

// MaxGatewayPause is the longest pause of a gateway after which it still forwards the writes of its old connections.
const MaxGatewayPause = 20 * time.Second

// TombstoneRetention is the least time for which a table rejects the commands of an ended session. It exceeds the
// time that a request can spend in a stalled connection, a paused gateway and an unanswered batch together.
const TombstoneRetention = 3 * MaxGatewayPause

// MaxDataLaneSize is the size of a node's queue of log entries, batches and replies for one peer.
const MaxDataLaneSize = 64 << 20

// AdminCallTimeout is the longest that a gateway takes to answer an admin request.
const AdminCallTimeout = 8 * time.Second
