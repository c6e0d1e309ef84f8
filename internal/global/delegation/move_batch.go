package delegation

// Every changed directory costs a message to all nodes, and an entry in every
// regional log. A drain or a failback moves thousands of namespaces, so the leader joins
// the steps of their moves into few entries.

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// moveBatchVersion is the first global format version with MoveBatchCommand.
const moveBatchVersion = 2

// AddToBatch adds command to batch if it is a step of a move, and s can apply a batch.
func (s *State) AddToBatch(batch *MoveBatchCommand, command *Command) (added bool) {
	if s.Version < moveBatchVersion {
		return false
	}
	switch action := command.Action.(type) {
	case *Command_NamespaceReport:
		batch.Reports = append(batch.Reports, action.NamespaceReport)
	case *Command_AbortMove:
		batch.Aborts = append(batch.Aborts, action.AbortMove)
	case *Command_StartMove:
		batch.Starts = append(batch.Starts, action.StartMove)
	default:
		return false
	}
	return true
}

// applyMoveBatch relies on each step to change nothing if it is rejected. Starts come
// last, so a namespace has at most one move with the ID of this entry.
func (t *transition) applyMoveBatch(batch *MoveBatchCommand) {
	applyStep := func(action isCommand_Action) {
		if step := (&Command{Action: action}); t.applyCommand(step) == nil {
			t.steps = append(t.steps, step)
		}
	}
	for _, report := range batch.GetReports() {
		applyStep(&Command_NamespaceReport{report})
	}
	for _, abort := range batch.GetAborts() {
		applyStep(&Command_AbortMove{abort})
	}
	for _, start := range batch.GetStarts() {
		applyStep(&Command_StartMove{start})
	}
}

// HasPendingMove reports whether a namespace is being moved or deleted in the state that c has last observed.
func (c *Coordinator) HasPendingMove() bool {
	return slices.ContainsFunc(c.census.pending, func(namespace *meridianv1.Namespace) bool { return namespace.Move != nil })
}
