package delegation

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/lease/acceptor"
	"github.com/cinderholt/meridian/internal/lease/quorum"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

var seedCount = flag.Uint64("seeds", 40, "the number of random histories")

// history runs the rules against voters and groups that lag, restart and lose
// their links, with delayed reports and proposals. Holders' clocks are as slow as
// the drift bound allows.
type history struct {
	*fixture
	random  *rand.Rand
	regions []string
	// states[i] follows log[:i].
	log            []*Command
	states         []*State
	appliedCounts  map[string]int
	views          map[string]*meridianv1.Directory
	acks           map[leaseEpochKey]map[quorum.AcceptorID]clock.Instant
	leaseDeadlines map[LeaseID]clock.Instant
	// The nodes in isIsolated reach each other, but not the leader.
	isIsolated, isDestroyed map[string]bool
	delayed                 []func()

	holderDeadlines map[string]clock.Instant
	// endedEpochs has the last epoch of each namespace that must not be served.
	endedEpochs                                   map[string]uint64
	takeoverCount, transferCount, resumptionCount int
	// setsMaxTTLs gives namespaces their own maximum TTLs.
	setsMaxTTLs bool
}

type leaseEpochKey struct {
	LeaseID
	epoch uint64
}

func TestRandomHistoriesHaveOneOwner(t *testing.T) { runRandomHistories(t, false) }

func TestRandomHistoriesWithMaxTTLsHaveOneOwner(t *testing.T) {
	require.Positive(t, runRandomHistories(t, true))
}

func runRandomHistories(t *testing.T, setsMaxTTLs bool) (resumptionCount int) {
	takeoverCount, transferCount := 0, 0
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			regions := []string{"a", "b", "c", "d", "e"}[:2+seed%4]
			f := newStartingFixture(t, regions...)
			if seed/4%2 == 0 {
				f.useVoterTerms()
			}
			if setsMaxTTLs && seed%3 != 0 {
				f.addFastLeases() // Only an upgraded group resumes.
			}
			h := &history{
				fixture: f, random: rand.New(rand.NewPCG(seed, 0)), regions: regions, states: []*State{f.state},
				appliedCounts: map[string]int{}, views: map[string]*meridianv1.Directory{},
				acks: map[leaseEpochKey]map[quorum.AcceptorID]clock.Instant{}, leaseDeadlines: map[LeaseID]clock.Instant{},
				isIsolated: map[string]bool{}, isDestroyed: map[string]bool{},
				holderDeadlines: map[string]clock.Instant{}, endedEpochs: map[string]uint64{}, setsMaxTTLs: setsMaxTTLs,
			}
			for range 600 {
				h.runStep()
			}
			takeoverCount += h.takeoverCount
			transferCount += h.transferCount
			resumptionCount += h.resumptionCount
		})
	}
	t.Logf("%d takeovers and %d transfers", takeoverCount, transferCount)
	require.Positive(t, min(takeoverCount, transferCount))
	return resumptionCount
}

func (h *history) isOneIn(count int) bool { return h.random.IntN(count) == 0 }

func selectRandom[T any](h *history, items []T) T { return items[h.random.IntN(len(items))] }

func (h *history) runStep() {
	h.now = h.now.Add(time.Duration(h.random.Int64N(int64(time.Second))))
	if h.isOneIn(4) {
		h.injectEvent()
	}
	for _, node := range h.members {
		if !h.isDestroyed[node] && !h.isIsolated["voter "+node] {
			h.runVoter(node)
		}
	}
	for _, group := range h.regions {
		if !h.isDestroyed[group] {
			h.runGroup(group)
		}
	}
	for _, command := range h.planCommands() {
		h.deliverMessage(func() { h.commitCommand(command) })
	}
	if len(h.delayed) > 0 {
		selectRandom(h, h.delayed[max(len(h.delayed)-100, 0):])()
	}
}

// deliverMessage may lose, delay and duplicate a message.
func (h *history) deliverMessage(deliver func()) {
	if h.isOneIn(2) {
		h.delayed = append(h.delayed, deliver)
	}
	if !h.isOneIn(4) {
		deliver()
	}
}

func (h *history) injectEvent() {
	region, name, voter := selectRandom(h, h.regions), selectRandom(h, h.regions), selectRandom(h, h.config.ListVoters())
	isMember, request := slices.Contains(h.members, voter), ""
	switch h.random.IntN(14) {
	case 0, 1, 2:
		h.isIsolated["group "+region] = h.isOneIn(2)
	case 3, 4:
		h.isIsolated["voter "+voter] = h.isOneIn(4)
	case 5:
		if isMember && h.isOneIn(2) {
			h.restartVoter(voter)
			h.appliedCounts[voter] = len(h.log)
		} else {
			h.changeLeader()
		}
	case 6:
		if !isMember && !h.isDestroyed[voter] {
			h.members = append(h.members, voter)
		} else if h.isOneIn(2) && h.state.CheckVoterRemoval(voter) == nil {
			h.members = slices.DeleteFunc(h.members, func(node string) bool { return node == voter })
		}
	case 7:
		request = fmt.Sprintf(`set_duration {duration_ms: %d}`, 2000+h.random.IntN(8000))
	case 8, 9:
		request = fmt.Sprintf(`move_namespace {name: %q region: %q policy: %d}`, name, region, h.random.IntN(4))
		if h.setsMaxTTLs {
			request = strings.Replace(request, "}", fmt.Sprintf(` max_ttl_ms: %d}`, selectRandom(h, []int{0, 3000, 12000, 20000})), 1)
		}
	case 10, 11:
		request = selectRandom(h, []string{
			fmt.Sprintf(`create_namespace {name: %q region: %q}`, name, region), fmt.Sprintf(`add_group {name: %[1]q region: %[1]q}`, region),
		})
	case 12:
		request = selectRandom(h, []string{
			fmt.Sprintf(`delete_namespace {name: %q}`, name), fmt.Sprintf(`remove_group {name: %q}`, region),
			fmt.Sprintf(`drain_region {region: %q draining: %t}`, region, h.isOneIn(3)),
		})
	default:
		if len(h.isDestroyed) == 0 && h.isOneIn(10) {
			h.isDestroyed[region], request = true, fmt.Sprintf(`attest_destroyed {region: %q}`, region)
		}
	}
	if command, rejection := h.newAdminCommand(request); rejection == nil {
		h.commitCommand(command)
	}
}

func (h *history) commitCommand(command *Command) {
	previous, expected := h.state, h.state.CloneVT()
	h.index++
	result := previous.Apply(h.index, command)
	require.True(h.t, previous.EqualVT(expected), "Apply modified its input")
	h.state, h.log, h.states = result.State, append(h.log, command), append(h.states, result.State)
	h.coordinator.ObserveState(h.state, h.now)
	for _, before := range previous.Directory.Namespaces {
		after := h.findNamespace(before.Name)
		if before.Group != "" {
			if after.GetEpoch() == before.Epoch && after.Group == before.Group {
				continue
			}
			h.endedEpochs[before.Name] = before.Epoch
			if command.GetExpire() != nil {
				h.takeoverCount++
			}
		}
		switch hasOwner := after.GetGroup() != ""; {
		case hasOwner && command.GetNamespaceReport() != nil && before.Group != "":
			h.transferCount++
		case hasOwner && after.Group == before.SuspendedGroup && after.TableId == before.TableId:
			h.resumptionCount++
		case hasOwner || after.GetResidualValidity() == nil:
			require.LessOrEqual(h.t, h.holderDeadlines[before.Name], h.now, "entry %d (%v) dropped a holder of %s", h.index, command, before.Name)
		}
	}
}

func (h *history) runVoter(node string) {
	voter := h.voters[node]
	if h.appliedCounts[node] < len(h.log) && h.isOneIn(200) {
		voter.InstallSnapshot(h.state, h.now)
		h.appliedCounts[node] = len(h.log)
	}
	for count := h.appliedCounts[node]; count < len(h.log) && !h.isOneIn(5); count++ {
		voter.Apply(h.states[0].Directory.Index+uint64(count+1), h.log[count], h.now)
		require.True(h.t, voter.State().EqualVT(h.states[count+1]), "the voters diverged")
		h.appliedCounts[node]++
	}
	h.sendReport(quorum.AcceptorID{Node: node}, voter.BuildReport(h.now))
}

func (h *history) sendReport(sender quorum.AcceptorID, report *peerpb.AcceptorReport) {
	h.deliverMessage(func() { h.reports.Record(sender, report, h.now) })
}

func (h *history) runReplicaAcceptor(name string) {
	if h.isOneIn(200) {
		h.restartReplica(name, h.views[name])
	}
	h.replicas[name].SetDirectory(h.views[name], h.now)
	report := h.replicas[name].BuildReport(h.now)
	if h.isOneIn(200) {
		report.Members = &meridianv1.GroupMembers{Nodes: []string{name}, Index: 1}
	}
	if !h.isIsolated["group "+name] {
		h.sendReport(getReplicaID(name), report)
	}
}

func (h *history) runGroup(name string) {
	isIsolated := h.isIsolated["group "+name]
	if h.views[name] == nil || !isIsolated && h.isOneIn(3) {
		h.views[name] = h.state.Directory
	}
	h.runReplicaAcceptor(name)
	group := directory.FindGroup(h.views[name], name)
	if group == nil {
		return
	}
	for _, node := range h.config.ListVoters() {
		if !h.isDestroyed[node] && (isIsolated == h.isIsolated["voter "+node] || !slices.Contains(h.members, node)) {
			h.renewLeases(group, quorum.AcceptorID{Node: node}, h.voters[node].Promises)
		}
		if !h.isDestroyed[node] && h.replicas[node] != nil && isIsolated == h.isIsolated["group "+node] {
			h.renewLeases(group, getReplicaID(node), h.replicas[node])
		}
	}
	for _, namespace := range h.views[name].Namespaces {
		switch {
		case namespace.SuspendedGroup == name && !isIsolated:
			h.deliverMessage(func() { h.commitCommand(&Command{Action: newResumption(namespace)}) })
		case namespace.Group != name:
		case namespace.Move == nil:
			h.serveNamespace(namespace)
		case !isIsolated && (!isDeleting(namespace) || h.holderDeadlines[namespace.Name] <= h.now):
			h.deliverMessage(func() { h.commitCommand(&Command{Action: newOwnershipRelease(namespace)}) })
		}
	}
}

func (h *history) computeHolderDeadline(milliseconds uint32) clock.Instant {
	return h.now.Add(testDrift.AddMargin(clock.FromMilliseconds(milliseconds)))
}

func (h *history) renewLeases(group *meridianv1.Group, id quorum.AcceptorID, promises *acceptor.Promises) {
	grants := promises.Acknowledge(h.newLeaseRequest(group), h.now)
	for _, grant := range grants {
		key := leaseEpochKey{LeaseID{group.Name, grant.Policy}, grant.Epoch}
		if h.acks[key] == nil {
			h.acks[key] = map[quorum.AcceptorID]clock.Instant{}
		}
		h.acks[key][id] = h.computeHolderDeadline(grant.DurationMs)
		deadline := quorum.GetQuorumInstant(directory.FindLease(group, grant.Policy).Terms, func(id quorum.AcceptorID) clock.Instant { return h.acks[key][id] })
		h.leaseDeadlines[key.LeaseID] = max(h.leaseDeadlines[key.LeaseID], deadline)
	}
}

func (h *history) serveNamespace(namespace *meridianv1.Namespace) {
	deadline := h.computeHolderDeadline(h.views[namespace.Group].DurationMs)
	if namespace.Policy != policyPinned {
		deadline = min(deadline, h.leaseDeadlines[getOwnerLease(namespace)])
	}
	if deadline > h.now {
		require.Greater(h.t, namespace.Epoch, h.endedEpochs[namespace.Name], "group %s served an ended epoch of %s", namespace.Group, namespace.Name)
		deadline = deadline.Add(testDrift.AddMargin(clock.FromMilliseconds(namespace.LeaseOverrunMs)))
		h.holderDeadlines[namespace.Name] = max(h.holderDeadlines[namespace.Name], deadline)
	}
}
