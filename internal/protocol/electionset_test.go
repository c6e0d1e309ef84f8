package protocol

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func newElectionSetPoll(elections ...string) *meridianv1.Request {
	return &meridianv1.Request{
		Id: 1, Operation: meridianv1.Operation_OPERATION_POLL_ELECTION_SET, Namespace: "orders", Name: "books",
		ElectionSet: &meridianv1.ElectionSetPoll{MemberId: 1, Label: "a", Weight: 1, Elections: elections, ElectionsDigest: HashElections(elections)},
	}
}

func TestElectionListsAreValidated(t *testing.T) {
	listNames := func(count, length int) (names []string) {
		for index := range count {
			names = append(names, fmt.Sprintf("%0*d", length, index))
		}
		return names
	}
	largest := newElectionSetPoll(listNames(MaxElectionsPerMember, MaxElectionListSize/MaxElectionsPerMember)...)
	require.NoError(t, ValidateRequest(largest))
	require.Less(t, largest.SizeVT(), MaxFrameSize)
	largest.ElectionSet.ElectionsDigest[0]++
	require.ErrorContains(t, ValidateRequest(largest), "SHA-256")

	for expectedError, elections := range map[string][]string{
		"ascending order":                 {"b", "a"},
		"distinct":                        {"a", "a"},
		"non-empty":                       {""},
		"must not exceed 506 bytes":       {strings.Repeat("a", 507)},
		"the number of elections (16385)": listNames(MaxElectionsPerMember+1, 5),
		"the list of elections":           listNames(2000, 500),
	} {
		require.ErrorContains(t, ValidateRequest(newElectionSetPoll(elections...)), expectedError)
	}
}

func TestElectionSetsNeedAnUpgradedCluster(t *testing.T) {
	require.ErrorContains(t, CheckCapabilities(newElectionSetPoll(), 1), "election-sets")
	require.NoError(t, CheckCapabilities(newElectionSetPoll(), 2))
}
