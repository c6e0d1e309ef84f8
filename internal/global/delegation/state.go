package delegation

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
)

// firstVersion is the oldest format version of encoded states and commands.
const firstVersion = 1

// EncodeState returns the snapshot of state.
func EncodeState(state *State) ([]byte, error) { return state.MarshalVT() }

// DecodeState reads a snapshot.
func DecodeState(data []byte) (*State, error) {
	state := &State{}
	if err := decodeVersioned(state, data); err != nil {
		return nil, fmt.Errorf("decode global snapshot: %w", err)
	}
	if state.Directory == nil {
		return nil, errors.New("decode global snapshot: directory is missing")
	}
	return state, nil
}

// displayTimeVersion is the first format version with Command.display_seconds.
const displayTimeVersion = 6

// EncodeCommand returns the log entry for command, in the format version of s.
func (s *State) EncodeCommand(command *Command) ([]byte, error) {
	logged := &Command{Version: s.Version, WallClock: command.WallClock, Action: command.Action}
	if s.Version >= displayTimeVersion {
		logged.DisplaySeconds = command.DisplaySeconds
	}
	logged.MayLackLongNamespaces = (command.GetFinishRestore() != nil || command.GetUpgrade() != 0) && s.mayLackLongNamespaces()
	return logged.MarshalVT()
}

// DecodeCommand reads a log entry. A voter must stop on an error: if it skipped
// the entry, its state would diverge.
func DecodeCommand(data []byte) (*Command, error) {
	command := &Command{}
	if err := decodeVersioned(command, data); err != nil {
		return nil, fmt.Errorf("decode global command: %w", err)
	}
	if command.Action == nil {
		return nil, errors.New("decode global command: action is unknown to this release")
	}
	if upgrade, isUpgrade := command.Action.(*Command_Upgrade); isUpgrade {
		if err := checkVersion(upgrade.Upgrade); err != nil {
			return nil, fmt.Errorf("decode global upgrade command: %w", err)
		}
	}
	return command, nil
}

type versionedMessage interface {
	UnmarshalVT(data []byte) error
	GetVersion() uint32
}

func decodeVersioned(message versionedMessage, data []byte) error {
	if err := message.UnmarshalVT(data); err != nil {
		return err
	}
	return checkVersion(message.GetVersion())
}

func checkVersion(version uint32) error {
	if version < firstVersion || version > directory.LatestVersion {
		return fmt.Errorf("version is %d, expected %d to %d", version, firstVersion, directory.LatestVersion)
	}
	return nil
}

// Rejection is the reason that a command had no effect.
type Rejection struct {
	Status  meridianv1.Status
	Message string
	// RetryAfter is set if the cause may end by itself.
	RetryAfter time.Duration
}

func newRejection(status meridianv1.Status, format string, arguments ...any) *Rejection {
	return &Rejection{Status: status, Message: fmt.Sprintf(format, arguments...)}
}

func rejectPrecondition(format string, arguments ...any) *Rejection {
	return newRejection(meridianv1.Status_STATUS_FAILED_PRECONDITION, format, arguments...)
}

// Result is the outcome of a command.
type Result struct {
	// State follows the command. Its Directory is the same pointer as before
	// unless the directory changed.
	State *State
	// Rejection is nil if the command succeeded.
	Rejection *Rejection
	// TransferredTo has the leases that received a namespace with its holders, unless the log records residual validity.
	TransferredTo []LeaseID
	// Steps has the steps of a MoveBatchCommand that took effect.
	Steps []*Command
}

// transition applies one command to a private copy of the state. A rejection
// discards the copy, so a command is atomic wherever it fails.
type transition struct {
	*State
	index         protocol.DirectoryIndex
	transferredTo []LeaseID
	steps         []*Command
	// wallClock is the command's, in Unix nanoseconds, or 0.
	wallClock int64
	// displaySeconds is the Unix time of the command's proposal, or 0.
	displaySeconds int64
	// clockToken is the command's wall clock as a token, or 0.
	clockToken protocol.Token
	// tokenSupply is measured when the command first needs it.
	tokenSupply *tokenSupply
	// sharedDirectory is nil if every namespace is a private copy (sharing.go).
	sharedDirectory *meridianv1.Directory
}

// Apply returns the outcome of command as log entry index. It does not modify s.
func (s *State) Apply(index uint64, command *Command) Result {
	if rejection := s.checkUnfrozen(command); rejection != nil {
		return Result{State: s, Rejection: rejection}
	}
	t := transition{index: protocol.DirectoryIndex(index), wallClock: command.WallClock, clockToken: s.getClockToken(command.WallClock)}
	t.displaySeconds = cmp.Or(command.DisplaySeconds, command.WallClock/int64(time.Second))
	t.copyState(s, command)
	if rejection := t.applyCommand(command); rejection != nil {
		return Result{State: s, Rejection: rejection}
	}
	if t.clockToken != 0 && t.HasTokenCursor() {
		t.LastClockToken = int64(t.clockToken)
	}
	t.concludeVerification()
	t.updateTerms()
	t.updateLeaseOverruns()
	t.shareUnchangedNamespaces(s)
	t.assertInvariants(s, command)
	// Each term publishes its branch at once, so that a group that is ahead can object.
	if t.Directory.EqualVT(s.Directory) && t.Directory.BranchId == t.BranchId {
		t.Directory = s.Directory
	} else {
		directory.AdvancePosition(t.Directory, t.BranchId, t.index)
	}
	if t.HasResidualValidity() {
		t.transferredTo = nil
	}
	return Result{State: t.State, TransferredTo: t.transferredTo, Steps: t.steps}
}

func (t *transition) applyCommand(command *Command) *Rejection {
	switch action := command.Action.(type) {
	case *Command_Admin:
		return t.applyAdminCommand(action.Admin)
	case *Command_Revoke:
		return t.revokeLease(action.Revoke)
	case *Command_ReinstateLease:
		return t.reinstateLease(action.ReinstateLease)
	case *Command_Expire:
		return t.expireLease(action.Expire)
	case *Command_RetireTerms:
		return t.retireTerms(action.RetireTerms)
	case *Command_ReopenLease:
		return t.reopenLease(action.ReopenLease)
	case *Command_AdvanceTerms:
		return t.advanceTerms(action.AdvanceTerms)
	case *Command_EndPruningPeriod:
		return t.endPruningPeriod(action.EndPruningPeriod)
	case *Command_StartMove:
		return t.startAutomaticMove(action.StartMove)
	case *Command_AbortMove:
		return t.abortMove(action.AbortMove)
	case *Command_NamespaceReport:
		return t.applyNamespaceReport(action.NamespaceReport)
	case *Command_Assign:
		t.assignUnownedNamespaces(action.Assign.GetRenewing())
	case *Command_SetVoters:
		return t.setVoters(action.SetVoters.GetVoters())
	case *Command_MoveBatch:
		t.applyMoveBatch(action.MoveBatch)
	case *Command_GrowTokenRanges:
		t.growTokenRanges()
	case *Command_SetRoundTrips:
		t.setRoundTrips(action.SetRoundTrips)
	case *Command_SetMembers:
		t.setMembers(action.SetMembers)
	case *Command_ReinstateVoter:
		return t.reinstateVoter(action.ReinstateVoter)
	case *Command_LowerLongestDuration:
		return t.lowerLongestDuration(protocol.DirectoryIndex(action.LowerLongestDuration))
	case *Command_FinishRestore:
		t.MayLackLongNamespaces = !t.HasResidualValidity() && (t.MayLackLongNamespaces || command.MayLackLongNamespaces)
		return t.finishRestore(action.FinishRestore)
	case *Command_AdvanceResiduals:
		t.advanceResiduals(action.AdvanceResiduals)
	case *Command_ConfirmSource:
		t.confirmSource(action.ConfirmSource)
	case *Command_StartTerm:
		t.startTerm(action.StartTerm)
	case *Command_RecoveryReport:
		return t.applyRecoveryReport(action.RecoveryReport)
	case *Command_RecordUnlistedNode:
		return t.recordUnlistedNode(action.RecordUnlistedNode)
	case *Command_RegisterLog:
		return t.registerLog(action.RegisterLog)
	case *Command_ResetLapseCount:
		return t.resetLapseCount(action.ResetLapseCount)
	case *Command_SetSecondaries:
		t.setSecondaries(action.SetSecondaries)
	case *Command_AddFastLease:
		t.addFastLease(action.AddFastLease)
	case *Command_Upgrade:
		return t.upgradeFormat(action.Upgrade, command.MayLackLongNamespaces)
	}
	return nil
}
