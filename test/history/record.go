// Package history defines the record of what clients sent and received, and
// checks such a record against the service's promises. It knows nothing about
// the servers: docs/contributing/fault-testing.md lists the promises and the rules.
package history

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/cinderholt/meridian/test/exclusion"
)

// Kind says what a Record describes.
type Kind string

// The kinds of record, with the fields that each sets beyond the common ones.
const (
	// Acquire: Locks, Value, Wait, TTL, Mode, MayHaveRestarted; if OK, Token and the Slot of a permit.
	Acquire Kind = "acquire"
	// Hold follows each successful Acquire, and spans the time in which the
	// holder saw a valid grant: Locks, Token, Deadline. Outcome is OK or Lost.
	Hold Kind = "hold"
	// Release: Locks, Token.
	Release Kind = "release"
	// Proclaim: Locks, Token, Value.
	Proclaim Kind = "proclaim"
	// Get: Locks; if OK, one element of States.
	Get Kind = "get"
	// Validate: Locks, Token; if OK, Deadline unless no validity was left.
	Validate Kind = "validate"
	// ForceRelease: Locks, Token.
	ForceRelease Kind = "force-release"
	// List: Prefix; if OK, States.
	List Kind = "list"
	// Watch: Locks, and States in the order of delivery.
	Watch Kind = "watch"
	// LossNotice spans the time from cutting off a holder to the end of its
	// grant's context: Locks, Token, TTL, Stall.
	LossNotice Kind = "loss-notice"
	// LedgerWrite: Locks, Token, Balance. Outcome is OK or Rejected.
	LedgerWrite Kind = "ledger-write"
	// Scenario is a scripted sequence of operations or an assertion: Name.
	// Outcome is OK if it ran to its end, and Violated if it broke a promise.
	Scenario Kind = "scenario"
	// Fault spans an injected fault: Name. No check depends on it.
	Fault Kind = "fault"
	// ClockProbe is a round trip to the reference clock: Name, ReferenceTime.
	ClockProbe Kind = "clock-probe"
)

// Outcome is the result of an operation.
type Outcome string

// The outcomes. Unknown means that the operation may take effect at any time
// after its call, or never.
const (
	OK       Outcome = "ok"
	Locked   Outcome = "locked"
	NotHeld  Outcome = "not-held"
	Lost     Outcome = "lost"
	Rejected Outcome = "rejected"
	Violated Outcome = "violated"
	Unknown  Outcome = "unknown"
)

// Record is one line of a history.
type Record struct {
	Kind   Kind   `json:"kind"`
	Client string `json:"client,omitempty"`
	// Caller names the interface, such as "grpc". It is empty for the Go client.
	Caller string `json:"caller,omitempty"`
	// Call is read before the operation starts, and Return after it has ended.
	Call    Time    `json:"call"`
	Return  Time    `json:"return"`
	Outcome Outcome `json:"outcome"`
	Error   string  `json:"error,omitempty"`

	Name string `json:"name,omitempty"`
	// Locks and Prefix have the form "namespace/name".
	Locks  []string `json:"locks,omitempty"`
	Prefix string   `json:"prefix,omitempty"`
	Token  int64    `json:"token,omitempty"`
	// Value comes from FormatValue, so a read identifies the acquisition.
	Value string        `json:"value,omitempty"`
	Wait  bool          `json:"wait,omitempty"`
	TTL   time.Duration `json:"ttl,omitempty"`
	exclusion.Mode
	// MayHaveRestarted is false only if one namespace session of the session lasted
	// from before the call until after the return. Otherwise the client may have
	// repeated the acquisition, and left a grant behind on the old namespace session.
	MayHaveRestarted bool `json:"may_have_restarted,omitempty"`
	// Deadline is the latest time before which the grant was promised not to expire.
	Deadline Time `json:"deadline,omitempty"`
	// ReferenceTime is a reading of the reference clock between Call and Return.
	ReferenceTime Time `json:"reference_time,omitempty"`
	// Stall is the longest scheduling delay that the recording process measured.
	Stall   time.Duration `json:"stall,omitempty"`
	Balance int64         `json:"balance,omitempty"`
	States  []State       `json:"states,omitempty"`
}

// State is what a read returned for one lock.
type State struct {
	Lock string `json:"lock"`
	// Token is 0 for a free lock.
	Token      int64  `json:"token,omitempty"`
	Value      string `json:"value,omitempty"`
	Revision   int64  `json:"revision"`
	ReceivedAt Time   `json:"received_at"`
	// Holders has the oldest of HolderCount holders, unless the lock is free or held exclusively.
	Holders     []Holder `json:"holders,omitempty"`
	HolderCount int      `json:"holder_count,omitempty"`
	// CurrentUntil is the last time at which a watch showed this state without
	// the stale flag, or 0 if it never did.
	CurrentUntil Time `json:"current_until,omitempty"`
}

// String returns the record as it appears in a history file.
func (r *Record) String() string {
	line, _ := json.Marshal(r) // No field can fail to encode.
	return string(line)
}

// isUncertain reports whether an acquisition may have caused a grant that its
// caller never saw.
func (r *Record) isUncertain() bool { return r.Outcome == Unknown || r.MayHaveRestarted }

// FormatValue returns the value of a lock. acquisitionID must be unique in the
// history. version is 0 in the acquisition and rises with each proclamation.
func FormatValue(acquisitionID string, version int) string {
	return fmt.Sprintf("%s#%d", acquisitionID, version)
}

func parseValue(value string) (acquisitionID string, version int) {
	acquisitionID, suffix, _ := strings.Cut(value, "#")
	version, _ = strconv.Atoi(suffix) // A malformed value matches no acquisition or proclamation.
	return acquisitionID, version
}
