package delegation

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// commandGenerator fills any field of a command, so it also covers later ones. Its values collide with those of the state.
type commandGenerator struct {
	*fixture
	random *rand.Rand
	// subject is the namespace that most values of the present command come from.
	subject *meridianv1.Namespace
	// fillTenths is the share of the present command's optional fields that are set.
	fillTenths int
}

func pickItem[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }

// pickString mostly returns what the subject has for a field of that name.
func (g *commandGenerator) pickString(field protoreflect.Name) string {
	switch {
	case g.random.IntN(4) == 0:
	case field == "namespace" && g.subject != nil:
		return g.subject.Name
	case field == "group" && g.subject != nil:
		return pickItem(g.random, g.subject.Group, g.subject.Group, g.subject.SuspendedGroup, g.subject.Secondary.GetGroup())
	}
	return pickItem(g.random, "a", "a", "b", "b", "c", "c", "d", "w1", "long.a")
}

// pickNumber is like pickString.
func (g *commandGenerator) pickNumber(field protoreflect.FieldDescriptor) uint64 {
	current, group := g.state.Directory, g.findGroup(g.subject.GetGroup())
	candidates := map[protoreflect.Name][]uint64{
		"epoch":        {g.subject.GetEpoch(), g.state.findLease(LeaseID{g.subject.GetGroup(), g.subject.GetPolicy()}).GetEpoch()},
		"move_id":      {g.subject.GetMove().GetId()},
		"table_id":     {g.subject.GetTableId()},
		"secondary_id": {g.subject.GetSecondary().GetId()},
		"replaced_id":  {g.subject.GetSecondary().GetId()},
		"recovery_id":  {current.Recovery.GetId()},
		"log_id":       {group.GetLogId(), current.LogId},
		"index":        {current.Index, g.subject.GetResidualValidity().GetIndex()},
		"term":         {g.state.LeaderTerm + 1},
		"duration_ms":  {2000, 3500, 15_000},
		"max_ttl_ms":   {3000, 20_000, 120_000},
		"retention_ms": {3_600_000},
	}[field.Name()]
	if candidates == nil || g.random.IntN(8) == 0 {
		candidates = []uint64{1, 2, 3, 5000, current.Index}
	}
	return pickItem(g.random, candidates...)
}

func (g *commandGenerator) pickValue(field protoreflect.FieldDescriptor, empty protoreflect.Value) protoreflect.Value {
	switch number := g.pickNumber(field); empty.Interface().(type) {
	case protoreflect.Message:
		g.fillMessage(empty.Message())
		return empty
	case string:
		return protoreflect.ValueOf(g.pickString(field.Name()))
	case bool:
		return protoreflect.ValueOf(g.random.IntN(2) == 0)
	case protoreflect.EnumNumber:
		values := field.Enum().Values()
		return protoreflect.ValueOf(values.Get(g.random.IntN(values.Len())).Number())
	case uint32:
		return protoreflect.ValueOf(uint32(number))
	case uint64:
		return protoreflect.ValueOf(number)
	case int64:
		return protoreflect.ValueOf(int64(number))
	default:
		return empty
	}
}

// fillMessage sets one field of each oneof, and most other fields.
func (g *commandGenerator) fillMessage(message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for _, index := range g.random.Perm(fields.Len()) {
		switch field, oneof := fields.Get(index), fields.Get(index).ContainingOneof(); {
		case field.IsList():
			for range g.random.IntN(2 + g.fillTenths/5) {
				list := message.Mutable(field).List()
				list.Append(g.pickValue(field, list.NewElement()))
			}
		case field.IsMap(), oneof != nil && message.WhichOneof(oneof) != nil:
		case oneof != nil && !oneof.IsSynthetic(), g.random.IntN(10) < g.fillTenths:
			message.Set(field, g.pickValue(field, message.NewField(field)))
		}
	}
}

// buildCommand returns nil for a call that a leader rejects without the log.
func (g *commandGenerator) buildCommand() *Command {
	if g.subject = nil; len(g.state.Directory.Namespaces) > 0 {
		g.subject = pickItem(g.random, g.state.Directory.Namespaces...)
	}
	if g.subject != nil && g.random.IntN(10) == 0 { // Random fields would rarely complete a move or a copy.
		return &Command{Action: pickItem(g.random, newOwnershipRelease(g.subject), newResumption(g.subject), isCommand_Action(&Command_NamespaceReport{
			&peerpb.NamespaceReport{
				Kind: peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_COPY_COMPLETE, Namespace: g.subject.Name,
				Group: g.subject.Secondary.GetGroup(), SecondaryId: g.subject.Secondary.GetId(),
			},
		}))}
	}
	if g.fillTenths = pickItem(g.random, 5, 7, 10); g.random.IntN(8) > 0 {
		request := &meridianv1.AdminRequest{}
		g.fillMessage(request.ProtoReflect())
		if request.GetAttestDestroyed() != nil && g.random.IntN(30) > 0 {
			return nil // Few groups would be left.
		}
		call := &peerpb.AdminCall{Id: g.index - g.random.Uint64N(8)/7, Request: &meridianv1.AdminRequest{Action: request.Action}}
		command, _ := g.coordinator.NewAdminCommand(g.state, g.config, call, g.now)
		return command
	}
	command := &Command{}
	if g.fillMessage(command.ProtoReflect()); command.GetAdmin() != nil || command.GetUpgrade() != 0 {
		return nil // A leader validates both.
	}
	return command
}

// finishRecovery reports for every group, because a recovery rejects most commands.
func (g *commandGenerator) finishRecovery() {
	recovery := g.state.Directory.Recovery
	for _, group := range recovery.GetGroups() {
		g.commitAndCompare(&Command{Action: newRecoveryReport(recovery, group.Name)})
	}
	g.commitAndCompare(&Command{Action: &Command_FinishRestore{&FinishRestoreCommand{RecoveryId: g.state.Directory.Recovery.GetId()}}})
}

// commitAndCompare also applies command to a state that is restored from the previous one's snapshot.
func (g *commandGenerator) commitAndCompare(command *Command) (isAccepted bool) {
	restored, err := DecodeState(protocol.Marshal(g.state))
	require.NoError(g.t, err)
	rejection := g.commitAction(command.Action)
	result := restored.Apply(g.index, &Command{Action: command.CloneVT().Action, WallClock: minWallClock + int64(g.now)})
	require.Equal(g.t, rejection, result.Rejection, "%v", command)
	require.Equal(g.t, protocol.Marshal(g.state), protocol.Marshal(result.State), "%v", command)
	return rejection == nil
}

func TestArbitraryCommandsLeaveRestoredVotersEqual(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			g := &commandGenerator{fixture: newStartingFixture(t, "a", "b", "c", "d"), random: rand.New(rand.NewPCG(seed, 11))}
			g.addFastLeases()
			var commands []*Command
			acceptedCount := 0
			for range 3000 {
				if g.random.IntN(100) == 0 {
					g.finishRecovery()
					g.stoppedGroups = []string{pickItem(g.random, "", "a", "b", "c")}
					g.runFor(time.Duration(g.random.IntN(15_000)) * time.Millisecond)
				}
				command := g.buildCommand()
				if command == nil && len(commands) > 0 && g.random.IntN(20) == 0 {
					command = pickItem(g.random, commands...) // A delayed proposal.
				}
				if command != nil && g.commitAndCompare(command) {
					acceptedCount++
					commands = append(commands, command)
				}
			}
			require.Greater(t, acceptedCount, 100)
		})
	}
}
