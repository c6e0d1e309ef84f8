package electionset

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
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
		require.EqualValues(t, protocol.MaxElectionsPerMember, f.registry.DescribeSet(f.now, "orders", getSetName(0)).GetElectionCount())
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
	nextLeader, nextOwner, exported := newFleet(t), newFleet(t), f.registry.ExportFailedSets(f.now)
	require.Len(t, exported, maxListedSets)
	nextLeader.registry.ImportFailedSets(0, exported)
	nextOwner.registry.RecordForeignSets(0, exported)
	for _, replica := range []*fleet{f, nextLeader, nextOwner} {
		replica.runFor(fleetTick)
		summaries := replica.registry.SummarizeSets()["orders"]
		require.Len(t, summaries, 1)
		require.Equal(t, "set", summaries[0].Name)
	}

	summaries, leaderlessCount := f.registry.SummarizeSets()[strings.Repeat("b", protocol.MaxNamespaceLength)], uint32(0)
	for _, summary := range summaries {
		leaderlessCount += summary.LeaderlessCount
	}
	require.Len(t, summaries, maxListedSets)
	require.EqualValues(t, 4*batchSetCount, leaderlessCount)
}

func TestThousandsOfCrashedSetsAreInherited(t *testing.T) {
	const setCount = 3000
	f, nextLeader, nextOwner := newFleet(t), newFleet(t), newFleet(t)
	for index := range setCount {
		require.NoError(t, f.pollOnce("orders", fmt.Sprint("settlement/", index), listElections(1)))
	}
	f.expireMembers()
	exported := f.registry.ExportFailedSets(f.now)
	require.LessOrEqual(t, (&peerpb.FailedSetAnnouncement{Sets: exported}).SizeVT(), maxFailedListSize)
	nextLeader.registry.ImportFailedSets(0, exported)
	nextOwner.registry.RecordForeignSets(0, exported)
	for _, replica := range []*fleet{nextLeader, nextOwner} {
		replica.runFor(fleetTick)
		total := &meridianv1.ElectionSetStatus{}
		for _, summary := range replica.registry.SummarizeSets()["orders"] {
			addGauges(total, summary)
		}
		require.EqualValues(t, setCount, total.LeaderlessCount)
	}
}
