package global

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/cinderholt/meridian/internal/global/delegation"
)

// maxReplayCost bounds the time of a restart to about a second. An entry is small, but applying it scans the namespaces.
const maxReplayCost = 1 << 24

// stateMachine implements replication.StateMachine, and keeps those methods out
// of Voter's exported API.
type stateMachine struct{ *Voter }

func (s stateMachine) Apply(index uint64, data []byte) {
	if s.hasFailed {
		return
	}
	command, err := delegation.DecodeCommand(data)
	if err != nil {
		s.hasFailed = true
		s.environment.Fail(fmt.Errorf("apply global log entry %d: %w", index, err))
		return
	}
	previous, now := s.Directory(), s.environment.Now()
	result := s.promises.Apply(index, command, now)
	s.publication.history.Record(s.Directory())
	if s.replayCost += len(s.Directory().Namespaces); s.replayCost > maxReplayCost {
		s.replayCost = 0
		s.member.RequestSnapshot()
	}
	for _, destination := range result.TransferredTo {
		s.transfers.byDestination[destination.Group] = transfer{index, now}
	}
	s.raiseWallClockBaseline(command.WallClock, now)
	s.recordMedian(command.WallClock)
	if result.Rejection == nil {
		s.recordBarrierQuorum(command)
	}
	s.forgetUnlistedNodes(command.GetStartTerm().GetUnproven())
	if s.Directory() != previous {
		s.recordChange(command)
		for _, step := range result.Steps {
			s.recordChange(step)
		}
		s.logRecovery(previous)
	}
	if command.GetStartTerm() != nil {
		s.publication.directory = s.Directory()
	}
	if s.leader == nil {
		return
	}
	s.leader.coordinator.ObserveState(result.State, now)
	s.leader.nextPlanAt = 0
	if command.GetStartTerm().GetBranchId() == s.leader.branchID {
		s.member.MarkHistoryHandled()
		s.leader.hasStartedRound = s.leader.hasStartedRound || command.GetStartTerm().Unproven
	}
	if admin := command.GetAdmin(); admin != nil {
		s.answerLoggedCall(admin.Call, result.Rejection)
	}
}

func (s stateMachine) CaptureSnapshot() func(io.Writer) error {
	state, hasFailed := s.promises.State(), s.hasFailed
	s.replayCost = 0
	return func(writer io.Writer) error {
		if hasFailed {
			return errors.New("the global state lacks an entry that could not be decoded")
		}
		data, err := delegation.EncodeState(state)
		if err == nil {
			_, err = writer.Write(data)
		}
		return err
	}
}

func (s stateMachine) StartRestore() (io.Writer, func() error) {
	var buffer bytes.Buffer
	return &buffer, func() error { return s.replaceState(buffer.Bytes()) }
}

func (s stateMachine) replaceState(data []byte) error {
	state, err := delegation.DecodeState(data)
	if err != nil {
		return err
	}
	s.promises.RequireCatchUp() // After a rollback of the majority, the snapshot may lack applied entries.
	clear(s.barredByAttestation)
	s.transfers = latestTransfers{map[string]transfer{}, transfer{state.Directory.Index, s.environment.Now()}}
	s.promises.InstallSnapshot(state, s.environment.Now())
	s.publication.history.Record(s.Directory())
	return nil
}

func (s stateMachine) SetLeadership(isLeader bool) {
	s.leader = nil
	if isLeader {
		s.leader = newLeader(s.Voter)
	}
}
