package electionset

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// pollOnce registers a member that sends no further poll.
func (f *fleet) pollOnce(namespace, setName string, elections []string) error {
	f.lastID++
	poll := &meridianv1.ElectionSetPoll{MemberId: f.lastID << 40, Label: "label", Weight: 1, Elections: elections, ElectionsDigest: protocol.HashElections(elections)}
	_, err := f.registry.AnswerPoll(f.now, f, Sender{}, &meridianv1.Request{Namespace: namespace, Name: setName, ElectionSet: poll})
	return err
}

func (f *fleet) expireMembers() {
	f.now = f.now.Add(time.Minute)
	f.runFor(fleetTick)
}

func TestCrashedSetsCountTowardNoLimit(t *testing.T) {
	for expectedError, getSetName := range map[string]func(index int) string{
		"81920 elections": func(int) string { return "set" },
		"this identity":   func(index int) string { return fmt.Sprintf("%0500d", index) },
	} {
		f := newFleet(t)
		addMember := func(index int) error {
			elections := listElections(protocol.MaxElectionsPerMember)
			for i := range elections {
				elections[i] += fmt.Sprint(index)
			}
			return f.pollOnce("orders", getSetName(index), elections)
		}
		index := 0
		for index < maxListedSets && addMember(index) == nil {
			index++
		}
		require.ErrorContains(t, addMember(index), expectedError)
		f.expireMembers()
		require.NoError(t, addMember(index))
		f.runFor(sweepInterval)
	}
}

func TestSummariesCoverEveryLeaderlessElectionAndNamespace(t *testing.T) {
	const batchSetCount = maxListedSets + 10
	f := newFleet(t)
	for index := range batchSetCount {
		require.NoError(t, f.pollOnce(strings.Repeat("b", protocol.MaxNamespaceLength), fmt.Sprintf("%0*d", protocol.MaxNameLength, index), listElections(4)))
	}
	require.NoError(t, f.pollOnce("orders", "set", listElections(3)))
	f.expireMembers()
	f.runFor(fleetTick)
	require.Equal(t, "set", f.summarizeSets()["orders"][0].Name)

	summaries, leaderlessCount := f.summarizeSets()[strings.Repeat("b", protocol.MaxNamespaceLength)], uint32(0)
	for _, summary := range summaries {
		leaderlessCount += summary.LeaderlessCount
	}
	require.Len(t, summaries, maxListedSets)
	require.EqualValues(t, 4*batchSetCount, leaderlessCount)
}

func (f *fleet) summarizeSets() map[string][]*meridianv1.ElectionSetStatus {
	var summary Summary
	for cursor := Cursor(0); ; {
		if f.registry.SummarizeSets(&summary, &cursor); cursor == 0 {
			return summary.GroupByNamespace()
		}
	}
}
