package delegation

import (
	"cmp"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestViolatedInvariantStopsTheVoter(t *testing.T) {
	f := newFixture(t)
	f.revokeLease("b")
	for expectedMessage, corrupt := range map[string]func(*meridianv1.Directory){
		"has no renewal quorum":        func(d *meridianv1.Directory) { d.Groups[0].Leases[0].Terms.RenewalQuorum = 0 },
		"exceeds the longest duration": func(d *meridianv1.Directory) { d.LongestDurationMs-- },
		"returned to an earlier epoch": func(d *meridianv1.Directory) { d.Groups[0].Leases[0].Epoch-- },
		"left its revocation":          func(d *meridianv1.Directory) { d.Groups[1].Leases[0].Revoked = false },
		"changed its terms":            func(d *meridianv1.Directory) { d.Groups[0].Leases[0].Terms.RenewalQuorum = 1 },
		"within an epoch":              func(d *meridianv1.Directory) { d.Namespaces[0].Group = "c" },
		"left an unexpired lease":      func(d *meridianv1.Directory) { d.Namespaces[1].Group = "" },
	} {
		t.Run(expectedMessage, func(t *testing.T) {
			next := transition{State: f.state.CloneVT(), index: protocol.DirectoryIndex(f.index + 1)}
			corrupt(next.Directory)
			defer func() { require.Contains(t, recover(), expectedMessage) }()
			next.assertInvariants(f.state, &Command{})
		})
	}
}

// A violation would stop every voter at one entry, so no order of commands may cause
// one. These commands are not planned: they need no proof, and may be stale.
func TestNoCommandSequenceViolatesAnInvariant(t *testing.T) {
	for seed := range *seedCount {
		regions := []string{"a", "b", "c"}[:1+seed%3]
		h := &history{fixture: newStartingFixture(t, regions...), random: rand.New(rand.NewPCG(seed, 1)), regions: regions}
		h.voters = map[string]*PromiseTable{"w1": h.voters["w1"]}
		var actions []isCommand_Action
		for range 200 {
			actions = append(actions, h.drawAction())
			h.commitAction(actions[len(actions)-1])
			h.commitAction(selectRandom(h, actions))
			for _, group := range h.state.Directory.Groups {
				h.voters["w1"].Acknowledge(h.newLeaseRequest(group), h.now)
			}
		}
	}
}

func (h *history) drawAction() isCommand_Action {
	group, recovery := selectRandom(h, h.regions), h.state.Directory.Recovery
	switch {
	case h.isOneIn(40):
		return &Command_StartTerm{&StartTermCommand{Term: h.index, BranchId: h.random.Uint64(), Unproven: h.isOneIn(2)}}
	case h.isOneIn(200):
		return &Command_RecoveryReport{&peerpb.RecoveryReport{Contradicted: directory.GetPosition(h.state.Directory).ToMessage()}}
	case h.state.IsFrozen() && h.isOneIn(2):
		reported := &meridianv1.RecoveryGroup{Name: group, Intact: !h.isOneIn(4), RunningPolicies: policies[h.random.IntN(4):]}
		return &Command_RecoveryReport{&peerpb.RecoveryReport{Recovery: recovery, Group: reported}}
	}
	lease := &LeaseEpoch{Group: group, Policy: selectRandom(h, policies)}
	lease.Epoch = h.state.findLease(LeaseID{group, lease.Policy}).GetEpoch()
	var renewing []*RenewingLease
	for id := range h.state.iterateLeases() {
		renewing = append(renewing, &RenewingLease{Group: id.Group, Policy: id.Policy})
	}
	namespace := cmp.Or(h.findNamespace(selectRandom(h, h.regions)), &meridianv1.Namespace{})
	batch := &MoveBatchCommand{Starts: []*StartMoveCommand{{Namespace: namespace.Name, Epoch: namespace.Epoch + h.random.Uint64N(2), DestinationGroup: group}}}
	h.state.AddToBatch(batch, &Command{Action: newOwnershipRelease(namespace)})
	return selectRandom(h, []isCommand_Action{
		h.drawAdminAction(renewing), h.drawAdminAction(renewing), h.drawAdminAction(renewing), h.drawAdminAction(nil),
		&Command_Revoke{lease}, &Command_Expire{&ExpireCommand{Lease: lease, Renewing: renewing}}, &Command_RetireTerms{lease},
		&Command_MoveBatch{batch}, &Command_AbortMove{&AbortMoveCommand{Namespace: namespace.Name, MoveId: namespace.Move.GetId()}},
		&Command_Assign{&AssignCommand{Renewing: renewing}},
		&Command_SetVoters{&SetVotersCommand{Voters: []*meridianv1.Voter{newVoter(h.config.FindNode(group)), newVoter(h.config.FindNode("w1"))}}},
		&Command_ReinstateVoter{group}, &Command_LowerLongestDuration{h.state.Directory.Index},
		&Command_FinishRestore{&FinishRestoreCommand{RecoveryId: recovery.GetId()}},
		&Command_RegisterLog{&peerpb.LogRegistration{
			Group: group, LogId: 1 + h.random.Uint64N(2), HistoryId: h.random.Uint64N(2), HistoryAgeMs: 60_000,
			ReplacedLogId: h.findGroup(group).GetLogId(), ReplacedHistoryId: h.findGroup(group).GetHistoryId(),
		}},
	})
}

func (h *history) drawAdminAction(renewing []*RenewingLease) isCommand_Action {
	template := selectRandom(h, []string{
		`create_namespace {name: "NAME" region: "REGION" policy: NUMBER}`, `delete_namespace {name: "NAME"}`,
		`move_namespace {name: "NAME" region: "REGION"}`, `move_namespace {name: "NAME" policy: NUMBER}`,
		`drain_region {region: "REGION" draining: true}`, `drain_region {region: "REGION"}`, `set_duration {duration_ms: NUMBER0000}`,
		`add_group {name: "NAME" region: "REGION"}`, `remove_group {name: "NAME"}`,
	})
	if h.isOneIn(30) {
		template = `attest_destroyed {` + selectRandom(h, []string{"voter", "group", "region"}) + `: "NAME"}`
	}
	replacer := strings.NewReplacer("NAME", selectRandom(h, h.regions), "REGION", selectRandom(h, h.regions), "NUMBER", strconv.Itoa(1+h.random.IntN(3)))
	request := &meridianv1.AdminRequest{}
	require.NoError(h.t, prototext.Unmarshal([]byte(replacer.Replace(template)), request))
	return &Command_Admin{&AdminCommand{Call: &peerpb.AdminCall{Id: h.index, Request: request}, Renewing: renewing}}
}
