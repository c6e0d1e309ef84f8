package simulation

import (
	"context"
	"slices"
	"strings"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

const (
	adminTimeout = 2 * time.Second
	// attestationTimeout includes the time for which the gateway probes the attested nodes.
	attestationTimeout = 5 * time.Second
	repairInterval     = 700 * time.Millisecond
)

// sendAdminRequest ignores the outcome. The checks observe its effects.
func (s *simulation) sendAdminRequest(request *meridianv1.AdminRequest) {
	s.callAdmin(request, func(error) {})
}

func (s *simulation) callAdmin(request *meridianv1.AdminRequest, done func(error)) {
	s.operator.runStepAt(s.now, func() {
		s.tracef("operator requests {%v}", request)
		query := s.operator.sendQuery(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_ADMIN, Admin: request},
			func(_ *clientcore.Query, err error) {
				s.tracef("operator's request {%v} returns %v", request, err)
				done(err)
			})
		timeout := adminTimeout
		if request.GetAttestDestroyed() != nil {
			timeout = attestationTimeout
		}
		s.operator.runStepAt(s.now+timeout, func() { query.Cancel(context.DeadlineExceeded) })
	})
}

func (s *simulation) sendToLeader(g *group, request *meridianv1.AdminRequest) {
	if g != s.global {
		request.Group = g.name
	}
	s.sendAdminRequest(request)
}

func (s *simulation) drawPolicy() meridianv1.Policy {
	return drawItem(s.random, meridianv1.Policy_POLICY_ANY_PEER, meridianv1.Policy_POLICY_MAJORITY, meridianv1.Policy_POLICY_FAST, meridianv1.Policy_POLICY_PINNED)
}

func (s *simulation) moveNamespace(move *meridianv1.MoveNamespace) {
	s.sendAdminRequest(&meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_MoveNamespace{MoveNamespace: move}})
}

func (s *simulation) moveRandomNamespace(*node) {
	move := &meridianv1.MoveNamespace{Name: s.drawNamespace(), Region: s.drawRegion()}
	if s.hasSharedNodes {
		move.Group = drawItem(s.random, "", move.Region, formatSecondGroup(move.Region))
	}
	s.moveNamespace(move)
}

func (s *simulation) changePolicy(*node) {
	s.moveNamespace(&meridianv1.MoveNamespace{Name: s.drawNamespace(), Region: drawItem(s.random, "", s.drawRegion()), Policy: s.drawPolicy()})
}

func (s *simulation) deleteNamespace(name string) { s.sendAdminRequest(newDeletion(name)) }

func newDeletion(name string) *meridianv1.AdminRequest {
	return &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_DeleteNamespace{DeleteNamespace: &meridianv1.DeleteNamespace{Name: name, Force: true}}}
}

func (s *simulation) createNamespace(name string) {
	creation := &meridianv1.CreateNamespace{Name: name, Region: s.drawRegion(), Policy: s.drawPolicy()}
	if strings.HasPrefix(name, s.namespacePrefix) {
		creation.MaxTtlMs = clock.ToMilliseconds(s.maxTTL)
	}
	if s.random.drawBool(0.5) {
		// Of two regions, at least one is never destroyed.
		for _, index := range s.random.Perm(len(s.groupSizes))[:2] {
			creation.FailoverRegions = append(creation.FailoverRegions, formatRegion(index))
		}
	}
	s.sendAdminRequest(&meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_CreateNamespace{CreateNamespace: creation}})
}

func (s *simulation) setDraining(region string, isDraining bool) {
	s.sendAdminRequest(&meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_DrainRegion{
		DrainRegion: &meridianv1.DrainRegion{Region: region, Draining: isDraining},
	}})
}

func (s *simulation) toggleDrain(*node) {
	region := s.drawRegion()
	s.setDraining(region, !directory.FindGroup(s.directory, region).GetDraining())
}

func (s *simulation) setDuration(duration time.Duration) {
	s.sendAdminRequest(&meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_SetDuration{
		SetDuration: &meridianv1.SetDuration{DurationMs: clock.ToMilliseconds(duration)},
	}})
}

// setFastDuration is rejected if duration exceeds the delegation duration.
func (s *simulation) setFastDuration(duration time.Duration) {
	s.sendAdminRequest(&meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_SetDuration{
		SetDuration: &meridianv1.SetDuration{DurationMs: clock.ToMilliseconds(duration), Policy: meridianv1.Policy_POLICY_FAST},
	}})
}

func (s *simulation) transferLeadership(g *group, successor *node) {
	s.sendToLeader(g, &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_TransferLeadership{
		TransferLeadership: &meridianv1.TransferLeadership{Node: successor.Name},
	}})
}

func (s *simulation) transferRandomLeadership(*node) {
	g := drawItem(s.random, s.groups...)
	s.transferLeadership(g, drawItem(s.random, g.nodes...))
}

func (s *simulation) addSpare(g *group) { s.addMember(g, g.getSpare()) }

func (s *simulation) addMember(g *group, n *node) {
	s.sendToLeader(g, &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_AddMember{AddMember: &meridianv1.AddMember{Node: n.Name}}})
}

// advanceReplacement adds the spare of a group or, once that votes, removes one
// founding member. The removed node keeps running.
func (s *simulation) advanceReplacement(*node) {
	if !s.hasSpares {
		return
	}
	g := drawItem(s.random, s.groups[0], s.global)
	if !g.isVoting(g.getSpare()) {
		s.addSpare(g)
		return
	}
	if g.replacedNode == nil {
		s.countEvent("replaced members")
		g.replacedNode = drawItem(s.random, g.nodes[:g.founderCount]...)
	}
	s.removeMember(g, g.replacedNode)
}

func (s *simulation) removeMember(g *group, n *node) {
	s.sendToLeader(g, &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_RemoveMember{RemoveMember: &meridianv1.RemoveMember{Node: n.Name}}})
}

// startRepairs makes the operator do, for the rest of the run, what the cluster
// cannot do by itself. Every attestation is true.
func (s *simulation) startRepairs() {
	s.pollUntil(repairInterval, func() bool {
		for _, namespace := range s.directory.GetNamespaces() {
			if namespace.Deleted {
				s.createNamespace(namespace.Name)
			}
		}
		for _, entry := range s.directory.GetGroups() {
			if entry.Draining && s.now >= s.faultsEndAt {
				s.setDraining(entry.Region, false)
			}
			if !entry.Destroyed && s.findGroup(entry.Name).isDestroyed() {
				s.attestDestroyed(&meridianv1.AttestDestroyed{Region: entry.Region})
			}
		}
		for _, g := range s.groups {
			if awaited := directory.FindRecoveryGroup(s.directory.GetRecovery(), g.name); awaited != nil && !awaited.Reported && g.isDestroyed() {
				s.attestDestroyed(&meridianv1.AttestDestroyed{Group: g.name})
			}
		}
		for _, n := range s.global.nodes {
			if n.isDestroyed && !directory.FindVoter(s.directory, n.Name).GetDestroyed() {
				s.attestDestroyed(&meridianv1.AttestDestroyed{Voter: n.Name})
			}
		}
		s.attestAwaitedNodes()
		if s.now >= s.faultsEndAt {
			s.repairWallClocks()
		}
		return false
	})
}

func (s *simulation) attestDestroyed(attestation *meridianv1.AttestDestroyed) {
	s.sendAdminRequest(&meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_AttestDestroyed{AttestDestroyed: attestation}})
}

// attestAwaitedNodes runs the `attest stopped` that status advises, for those nodes of which it is true.
func (s *simulation) attestAwaitedNodes() {
	if s.isUnattended {
		return
	}
	var awaited, unverified []string
	for _, g := range s.groups {
		for r := range g.iterateRoles {
			status := r.member.GetStatus()
			if r.member.IsLeader() { // A leader may wait for machines before its history takes effect.
				leaderStatus := r.getNodeStatus()
				awaited = slices.Concat(awaited, leaderStatus.UnfencedNodes, leaderStatus.Consensus.AwaitedNodes)
				unverified = append(unverified, leaderStatus.Consensus.UnverifiedNodes...)
			}
			if g.findLeader() == nil {
				awaited = append(awaited, status.AwaitedNodes...)
			}
			if g.findLeader() == nil || status.State != "recovering" {
				unverified = append(unverified, status.UnverifiedNodes...)
			}
		}
	}
	if nodes := s.selectNodes(func(n *node) bool {
		return n.predecessor == nil && (n.isDestroyed && slices.Contains(awaited, n.Name) || slices.Contains(unverified, n.Name))
	}); len(nodes) > 0 {
		s.attestStopped(nodes...)
	}
}

// attestStopped is `meridian attest stopped`.
func (s *simulation) attestStopped(nodes ...*node) { s.attestStoppedTo(allNodes, nodes) }

func (s *simulation) attestStoppedTo(recipients nodeSet, nodes []*node) {
	s.countEvent("attestations of stopped nodes")
	attestation := &meridianv1.AttestStopped{}
	for _, n := range nodes {
		attestation.Nodes = append(attestation.Nodes, n.Name)
	}
	for _, g := range s.groups {
		for r := range g.iterateRoles {
			if !recipients.contains(r.node) {
				continue
			}
			request := &meridianv1.AdminRequest{Node: r.node.Name, Role: r.kind, Group: r.groupName, Action: &meridianv1.AdminRequest_AttestStopped{AttestStopped: attestation}}
			s.sendAdminRequest(request)
		}
	}
}

func (s *simulation) attestDiskCurrent(r *role) {
	s.countEvent("attested disks")
	s.sendAdminRequest(&meridianv1.AdminRequest{Node: r.node.Name, Role: r.kind, Group: r.groupName, Action: &meridianv1.AdminRequest_AttestDiskCurrent{
		AttestDiskCurrent: &meridianv1.AttestDiskCurrent{},
	}})
}

// moveOperator makes the operator use only the gateways of region.
func (s *simulation) moveOperator(region string) {
	s.operator = s.newClient("operator", s.listGateways(region))
	s.runFor(exchangeTime)
}
