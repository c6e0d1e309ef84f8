package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/cli/backup"
)

// answerAdminInOrder repeats the last response. A nil one stands for an outage.
func answerAdminInOrder(responses ...*meridianv1.AdminResponse) requestHandler {
	return func(request *meridianv1.Request, response *meridianv1.Response) {
		if request.Admin == nil {
			return
		}
		if response.Admin = responses[0]; response.Admin == nil {
			response.Status = meridianv1.Status_STATUS_UNAVAILABLE
		}
		responses = responses[min(1, len(responses)-1):]
	}
}

// newDirectoryResponse describes the namespace "ns", which is deleted if owner is empty.
func newDirectoryResponse(owner string, move *meridianv1.Move) *meridianv1.AdminResponse {
	return &meridianv1.AdminResponse{Directory: &meridianv1.Directory{
		Voters:     []*meridianv1.Voter{{Node: "voter"}},
		Groups:     []*meridianv1.Group{{Name: "east", Region: "east"}, {Name: "west", Region: "west"}},
		Namespaces: []*meridianv1.Namespace{{Name: "ns", Group: owner, Move: move, Deleted: owner == ""}},
	}}
}

func TestOperatorCommandsWaitForTheOutcome(t *testing.T) {
	inEast, inWest := newDirectoryResponse("east", nil), newDirectoryResponse("west", nil)
	moving := newDirectoryResponse("east", &meridianv1.Move{Id: 5, DestinationGroup: "west"})
	aborted := newDirectoryResponse("east", nil)
	aborted.Directory.Namespaces[0].LastAbort = &meridianv1.MoveAbort{MoveId: 5, DestinationGroup: "west", Cause: meridianv1.AbortCause_ABORT_CAUSE_DESTINATION_FULL}
	newStatus := func(leader string, voters ...string) *meridianv1.AdminResponse {
		return &meridianv1.AdminResponse{Directory: inEast.Directory, NodeStatus: &meridianv1.NodeStatus{Consensus: &meridianv1.ConsensusStatus{Leader: leader, Voters: voters}}}
	}
	for _, test := range []struct {
		commandLine    string
		pending, final *meridianv1.AdminResponse
		expectedCode   int
		expectedOutput string
	}{
		{"namespace move ns --to west", moving, inWest, 0, "serves in region west"},
		{"namespace move ns --to west", moving, inEast, exitConflict, "was aborted"},
		{"namespace move ns --to west", moving, aborted, exitConflict, "because the table exceeds the size limit of group west"},
		{"namespace set-policy ns pinned", moving, inEast, exitConflict, "was aborted"},
		{"namespace delete ns", newDirectoryResponse("east", &meridianv1.Move{Id: 5}), newDirectoryResponse("", nil), 0, "is deleted"},
		{"region drain east", inEast, inWest, 0, "is drained"},
		{"region drain east", newUnconfirmedMoveResponse(), inWest, 0, "group east to confirm the move of namespace ns"},
		{"region drain east", newDrainResponse("north", "east"), newDrainResponse("north"), 0, "group west to complete the change of its lease's terms"},
		{"region drain east", inEast, newDrainResponse("east"), 0, "while region east is stopped, no other region's any-peer namespaces can be taken over"},
		{"member add b --group east", newStatus("a", "a"), newStatus("a", "a", "b"), 0, "b is a voting member"},
		{"member remove b --group east", newStatus("b", "a", "b"), newStatus("a", "a"), 0, "node b to stop voting"},
		{"member remove v --global", newTermsResponse("x", "v"), newTermsResponse("x"), 0, "the terms of the leases to omit node v"},
		{"member remove w --global", newTermsResponse("w"), newTermsResponse("x"), 0, "the terms of the leases to omit node w"},
		{"member transfer-leadership --global", newStatus("a"), newStatus("b"), 0, "b is the leader"},
	} {
		t.Run(test.commandLine, func(t *testing.T) {
			t.Parallel()
			output := runCommandLine(t, answerAdminInOrder(test.pending, test.pending, test.pending, nil, test.final), test.commandLine, test.expectedCode)
			require.Contains(t, output, "waiting for the cluster to answer")
			require.Contains(t, output, test.expectedOutput)
		})
	}
}

// newDrainResponse returns a directory whose only namespace is in group west, and is renewed in region.
func newDrainResponse(region string, previousRegions ...string) *meridianv1.AdminResponse {
	response := newDirectoryResponse("west", nil)
	lease := &meridianv1.Lease{Policy: meridianv1.Policy_POLICY_ANY_PEER, Terms: &meridianv1.LeaseTerms{Regions: []*meridianv1.AcceptorSet{{Region: region}}}}
	for _, previous := range previousRegions {
		lease.PreviousTerms = &meridianv1.LeaseTerms{Regions: []*meridianv1.AcceptorSet{{Region: previous}}}
	}
	response.Directory.Groups[1].Leases, response.Directory.Namespaces[0].Policy = []*meridianv1.Lease{lease}, lease.Policy
	return response
}

// newTermsResponse returns a directory whose only namespace is renewed at voter.
func newTermsResponse(voter string, previousVoters ...string) *meridianv1.AdminResponse {
	lease := &meridianv1.Lease{Terms: &meridianv1.LeaseTerms{Voters: []string{voter}}, PreviousTerms: &meridianv1.LeaseTerms{Voters: previousVoters}}
	return &meridianv1.AdminResponse{Directory: &meridianv1.Directory{
		Groups: []*meridianv1.Group{{Name: "east", Leases: []*meridianv1.Lease{lease}}}, Namespaces: []*meridianv1.Namespace{{Group: "east"}},
	}}
}

func TestOperatorCommandsSendTheirRequest(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"namespace create ns --policy pinned --failover a,b": `{"createNamespace":
			{"name": "ns", "region": "east", "policy": "POLICY_PINNED", "failoverRegions": ["a", "b"]}}`,
		"region undrain east":                            `{"drainRegion": {"region": "east"}}`,
		"group add g --region east":                      `{"addGroup": {"name": "g", "region": "east"}}`,
		"group remove g":                                 `{"removeGroup": {"name": "g"}}`,
		"member remove n --group g":                      `{"group": "g", "removeMember": {"node": "n"}}`,
		"delegation set-duration 20s":                    `{"setDuration": {"durationMs": 20000}}`,
		"attest destroyed --voter n --confirm n":         `{"attestDestroyed": {"voter": "n"}}`,
		"attest disk-current n --role voter --confirm n": `{"node": "n", "role": "ROLE_VOTER", "attestDiskCurrent": {}}`,
	} {
		record, requests := recordRequests(meridianv1.Operation_OPERATION_ADMIN)
		runCommandLine(t, record, commandLine, 0)
		require.NotEmpty(t, requests, commandLine)
		request := (<-requests).Admin
		require.True(t, request.RequestTicket)
		require.EqualValues(t, 1, request.NamespacePage.GetMaxCount())
		request.RequestTicket, request.NamespacePage = false, nil
		if creation := request.GetCreateNamespace(); creation != nil {
			require.NotZero(t, creation.CreationId)
			creation.CreationId = 0
		}
		require.JSONEq(t, expected, protojson.Format(request), commandLine)
	}
}

func TestForceReleaseWaitsUntilTokenChanges(t *testing.T) {
	record, reads := recordRequests(meridianv1.Operation_OPERATION_GET)
	output := runCommandLine(t, func(request *meridianv1.Request, response *meridianv1.Response) {
		record(request, response)
		response.State = &meridianv1.LockState{Held: true, Token: 7 + int64(len(reads)/3)}
	}, "force-release ns/a --token 7", 0)
	require.Contains(t, output, "under token 7 has ended")
	require.GreaterOrEqual(t, len(reads), 3)
}

func TestBackupIsCompleteOrRejected(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup.json")
	answer := answerAdminInOrder(newDirectoryResponse("east", nil))
	startCommand(t, func(request *meridianv1.Request, response *meridianv1.Response) {
		if answer(request, response); request.Admin.GetGetDirectory().GetComplete() {
			response.Status = meridianv1.Status_STATUS_PERMISSION_DENIED
		}
	}, "backup", path).requireExit(exitPermissionDenied)
	require.NoFileExists(t, path)

	startCommand(t, answer, "backup", path).requireExit(0)
	saved, err := backup.Read(path, "")
	require.NoError(t, err)
	require.Equal(t, "east", saved.Namespaces[0].Group)
}

// newUnconfirmedMoveResponse has a namespace whose source may still renew its sessions.
func newUnconfirmedMoveResponse() *meridianv1.AdminResponse {
	response := newDirectoryResponse("west", nil)
	response.Directory.Namespaces[0].ResidualValidity = &meridianv1.ResidualValidity{SourceGroup: "east"}
	return response
}
