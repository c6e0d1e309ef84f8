// Package command defines the messages between the conformance scenarios and a
// driver, a process that wraps one language's client.
//
// A driver prints "{}" once its runtime has started. It then connects with the
// MERIDIAN_ environment variables, and waits for availability.
// It reads one JSON Command per line, executes the commands
// concurrently, and prints one Result per line. At the end of its input it closes
// the client and exits with 0.
package command

// HostAddressesVariable names the environment variable with the comma-separated IP
// addresses to which a driver resolves every host name but HangingHost.
const HostAddressesVariable = "CONFORMANCE_HOST_ADDRESSES"

// HangingHost is a name whose lookup in a driver never finishes.
const HangingHost = "hanging.test"

// Operation selects a call of the client.
type Operation string

// Each comment lists the fields of the Command, then those of the Result.
const (
	CreateSession Operation = "createSession" // DurationMs (TTL), Text (label), ReleaseOnExit
	CloseSession  Operation = "closeSession"  // Target (session)
	Acquire       Operation = "acquire"       // Target (session), Paths, DurationMs (minimum hold), Shared, Permits; Token, Slot
	TryAcquire    Operation = "tryAcquire"    // Target (session), Paths, DurationMs (minimum hold), Shared, Permits; Token, Slot
	Campaign      Operation = "campaign"      // Target (session), Paths, Text (value); Token
	Cancel        Operation = "cancel"        // Target (any command)
	Release       Operation = "release"       // Target (grant), Text (successor)
	Proclaim      Operation = "proclaim"      // Target (grant), Text (value)
	GetRemaining  Operation = "getRemaining"  // Target (grant); DurationMs
	WaitForEnd    Operation = "waitForEnd"    // Target (grant); Error (the cause)
	Get           Operation = "get"           // Paths; Token, Text (value), Label, HolderCount
	ValidateToken Operation = "validateToken" // Paths, Token, Shared, Permits; DurationMs
	Watch         Operation = "watch"         // Paths
	ReadWatch     Operation = "readWatch"     // Target (watch); Token, Text (value), HolderCount
	WatchPrefix   Operation = "watchPrefix"   // Paths
	ReadPrefix    Operation = "readPrefix"    // Target (prefix watch); Text ("restart", each "NAME=TOKEN" and "complete", as they apply, with commas)
)

// These operate an elector. A term also takes GetRemaining, and WaitForEnd, which
// returns once its work is asked to stop. That work runs until FinishTerm.
const (
	StartElector Operation = "startElector" // Paths (the set, then its elections), Text (label), DurationMs (TTL and shutdown timeout), ReleaseOnExit
	SetElections Operation = "setElections" // Target (elector), Paths (elections)
	CloseElector Operation = "closeElector" // Target (elector)
	ReadTerm     Operation = "readTerm"     // Target (elector); Token, Text (election) of the next term that starts
	FinishTerm   Operation = "finishTerm"   // Target (term)
)

// Command is one call.
type Command struct {
	ID        int       `json:"id"`
	Operation Operation `json:"operation"`
	// Target is the ID of the command that created a session, grant or watch.
	Target        int      `json:"target"`
	Paths         []string `json:"paths"`
	Text          string   `json:"text"`
	Token         int64    `json:"token,string"`
	DurationMs    int64    `json:"durationMs"`
	ReleaseOnExit bool     `json:"releaseOnExit"`
	Shared        bool     `json:"shared"`
	// Permits is 0 unless the mode is a permit.
	Permits int `json:"permits"`
}

// Result is the outcome of the command with the same ID.
type Result struct {
	ID int `json:"id"`
	// Error is empty, a status name such as LOCKED, LOCK_LOST, CLOSED or CANCELED.
	Error       string `json:"error"`
	Label       string `json:"label"`
	Text        string `json:"text"`
	Token       int64  `json:"token,string"`
	DurationMs  int64  `json:"durationMs"`
	Slot        int    `json:"slot"`
	HolderCount int    `json:"holderCount"`
	// Stale is that of the state or update that a watch has yielded.
	Stale bool `json:"stale"`
}
