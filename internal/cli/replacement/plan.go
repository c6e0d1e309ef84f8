// Package replacement decides the next step of `meridian node replace`. It reads only the
// cluster and the configuration file, so an interrupted replacement needs no state of its own.
package replacement

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
)

// GlobalGroup stands for the global group, as in an AdminRequest.
const GlobalGroup = ""

// ErrUnknownNode means that the node to replace does not exist. Every other error of PlanStep is a conflict.
var ErrUnknownNode = errors.New("unknown node")

// Action is what a Step does.
type Action int

// The operator, or a hook, performs the actions from AnnounceNewNode on.
const (
	Finish Action = iota
	Wait
	AddTable
	DeleteTable
	AddMember
	RemoveMember
	AnnounceNewNode
	StartNewNode
	StopOldNode
	ForgetOldNode
)

// Step is an action, and the condition that follows from it.
type Step struct {
	Action Action
	// Group is set for AddMember and RemoveMember.
	Group string
	// Awaited completes the sentence "waiting for".
	Awaited string
}

// View is the state that a step is planned from.
type View struct {
	*clusterstatus.Topology
	Directory *meridianv1.Directory
	// File is nil if the operator edits the configuration.
	File *config.Config
	// Leaders has the status of the leader of each group in ListGroups of the new node, up to the first that does not answer.
	Leaders map[string]*meridianv1.ConsensusStatus
}

// Planner plans one run of a replacement.
type Planner struct {
	OldNode, NewNode string
	// joinedGroups are those in which this run has seen the new node without a vote.
	joinedGroups []string
}

// ListGroups returns the groups of the directory in which the configuration gives node a role.
func (v *View) ListGroups(name string) (groups []string) {
	node := v.FindNode(name)
	for _, group := range v.Directory.Groups {
		if group.Name == node.GetGroup() || slices.Contains(node.GetAdditionalGroups(), group.Name) {
			groups = append(groups, group.Name)
		}
	}
	if slices.Contains(node.GetRoles(), meridianv1.Role_ROLE_VOTER) {
		groups = append(groups, GlobalGroup)
	}
	return groups
}

// listRecordedGroups returns the groups in which the directory records a vote of node, in the order of ListGroups.
func (v *View) listRecordedGroups(node string) (groups []string) {
	for _, group := range v.Directory.Groups {
		if slices.Contains(group.GetMembers().GetNodes(), node) {
			groups = append(groups, group.Name)
		}
	}
	if slices.ContainsFunc(v.Directory.Voters, func(voter *meridianv1.Voter) bool { return voter.Node == node }) {
		groups = append(groups, GlobalGroup)
	}
	return groups
}

func (v *View) isAnswering(node string) bool { return slices.Contains(v.AnsweringNodes, node) }

// PlanStep returns the first step whose effect v lacks.
func (p *Planner) PlanStep(v *View) (Step, error) {
	if err := p.checkFile(v); err != nil {
		return Step{}, err
	}
	if v.FindNode(p.OldNode) == nil || v.File != nil && v.File.FindNode(p.OldNode) == nil {
		return p.planLastReload(v)
	}
	if v.File != nil && v.File.FindNode(p.NewNode) == nil {
		return Step{Action: AddTable}, nil
	}
	// Once the nodes have swapped, the files differ because the last reload has begun.
	hasSwapped := p.hasRecordedSwap(v) && v.isAnswering(p.NewNode) && !v.isAnswering(p.OldNode)
	if v.FindNode(p.NewNode) == nil || len(v.DifferingNodes) > 0 && !hasSwapped {
		return Step{Action: AnnounceNewNode, Awaited: fmt.Sprintf("you to install a file that lists both %s and %s on every node, and reload%s", p.OldNode, p.NewNode, v.describeDifference())}, nil
	}
	if err := p.checkRoles(v); err != nil {
		return Step{}, err
	}
	if !v.isAnswering(p.NewNode) {
		return Step{Action: StartNewNode, Awaited: fmt.Sprintf("you to start node %s, without init", p.NewNode)}, nil
	}
	if step, err := p.planMembers(v); err != nil || step.Action != Finish {
		return step, err
	}
	switch {
	case v.isAnswering(p.OldNode):
		return Step{Action: StopOldNode, Awaited: fmt.Sprintf("you to stop node %s, which is no longer a member", p.OldNode)}, nil
	case v.File != nil:
		return Step{Action: DeleteTable}, nil
	}
	return p.newLastReload(v), nil
}

// hasRecordedSwap reports whether the directory has the new node in all of its groups, and the old one in none.
func (p *Planner) hasRecordedSwap(v *View) bool {
	return v.FindNode(p.NewNode) != nil && slices.Equal(v.ListGroups(p.NewNode), v.listRecordedGroups(p.NewNode)) && len(v.listRecordedGroups(p.OldNode)) == 0
}

// planLastReload applies once the file or the gateway has no table of the old node.
func (p *Planner) planLastReload(v *View) (Step, error) {
	switch {
	case len(v.listRecordedGroups(p.OldNode)) > 0:
		return Step{}, fmt.Errorf("node %s is still a member, but its [[node]] table was deleted; restore the table, and reload", p.OldNode)
	case !p.hasRecordedSwap(v):
		return Step{}, fmt.Errorf("%w: the configuration has no node %q", ErrUnknownNode, p.OldNode)
	case v.FindNode(p.OldNode) != nil || len(v.DifferingNodes) > 0:
		return p.newLastReload(v), nil
	}
	return Step{Action: Finish}, nil
}

func (p *Planner) newLastReload(v *View) Step {
	return Step{Action: ForgetOldNode, Awaited: fmt.Sprintf("you to install a file without %s on every node, and reload%s", p.OldNode, v.describeDifference())}
}

func (v *View) describeDifference() string {
	if len(v.DifferingNodes) == 0 {
		return ""
	}
	return fmt.Sprintf("; the file of %s differs from that of gateway %s", strings.Join(v.DifferingNodes, ", "), v.Gateway)
}

// checkFile keeps an outdated file, or one that gives the new node other roles, from being installed.
func (p *Planner) checkFile(v *View) error {
	if v.File == nil {
		return nil
	}
	names := v.File.SelectNodes(func(*config.Node) bool { return true })
	for _, node := range v.Nodes {
		names = append(names, node.Node)
	}
	for _, name := range names {
		if name != p.OldNode && name != p.NewNode && (v.File.FindNode(name) == nil || v.FindNode(name) == nil) {
			return fmt.Errorf("only one of the file and gateway %s lists node %s; use the file that the nodes run with", v.Gateway, name)
		}
	}
	formatRoles := func(node *config.Node) string {
		return fmt.Sprintln(node.Region, node.Voter, node.Witness, node.IsGateway(), slices.Sorted(slices.Values(node.ListGroups())))
	}
	if oldNode, newNode := v.File.FindNode(p.OldNode), v.File.FindNode(p.NewNode); oldNode != nil && newNode != nil && formatRoles(oldNode) != formatRoles(newNode) {
		return p.newRolesError()
	}
	return nil
}

func (p *Planner) checkRoles(v *View) error {
	oldNode, newNode, groups := v.FindNode(p.OldNode), v.FindNode(p.NewNode), v.ListGroups(p.NewNode)
	if oldNode.Region != newNode.Region || !slices.Equal(oldNode.Roles, newNode.Roles) || !slices.Equal(v.ListGroups(p.OldNode), groups) ||
		slices.ContainsFunc(v.listRecordedGroups(p.OldNode), func(group string) bool { return !slices.Contains(groups, group) }) {
		return p.newRolesError()
	}
	return nil
}

func (p *Planner) newRolesError() error {
	return fmt.Errorf("node %s must have the region, the groups and the roles of node %s; use `meridian member` for any other change", p.NewNode, p.OldNode)
}
