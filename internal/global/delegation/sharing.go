package delegation

// A state shares the entries of unchanged namespaces with its predecessor. A command that
// names its namespaces gets private copies of only those, and any other command gets a copy
// of all. A step that follows every command must write through editNamespace.

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
)

// listEditedNames returns the namespaces that command may modify without editNamespace. isBounded is false if that is any.
func listEditedNames(command *Command) (names []string, isBounded bool) {
	switch action := command.Action.(type) {
	case *Command_Admin:
		request := action.Admin.GetCall().GetRequest()
		name := request.GetDeleteNamespace().GetName() + request.GetMoveNamespace().GetName() + request.GetSetFailoverRegions().GetName() +
			request.GetSetHistory().GetName()
		return []string{name}, name != "" || request.GetCreateNamespace() != nil
	case *Command_StartMove:
		return []string{action.StartMove.GetNamespace()}, true
	case *Command_AbortMove:
		return []string{action.AbortMove.GetNamespace()}, true
	case *Command_NamespaceReport:
		return []string{action.NamespaceReport.GetNamespace()}, true
	case *Command_MoveBatch:
		for _, report := range action.MoveBatch.GetReports() {
			names = append(names, report.Namespace)
		}
		for _, abort := range action.MoveBatch.GetAborts() {
			names = append(names, abort.Namespace)
		}
		for _, start := range action.MoveBatch.GetStarts() {
			names = append(names, start.Namespace)
		}
		return names, true
	case *Command_Revoke, *Command_ReinstateLease, *Command_RetireTerms, *Command_ReopenLease, *Command_SetRoundTrips,
		*Command_ResetLapseCount, *Command_AdvanceResiduals, *Command_ConfirmSource, *Command_AdvanceTerms, *Command_EndPruningPeriod:
		return nil, true
	default:
		return nil, false
	}
}

// copyState gives t its private copy of previous.
func (t *transition) copyState(previous *State, command *Command) {
	names, isBounded := listEditedNames(command)
	if !isBounded || previous.Directory.Recovery != nil { // The end of a verifying round can follow any command.
		t.State = previous.CloneVT()
		return
	}
	header := protocol.CopyShallow(previous)
	header.Directory = directory.ReplaceNamespaces(previous.Directory, nil)
	t.State, t.sharedDirectory = header.CloneVT(), previous.Directory
	t.Directory.Namespaces = slices.Clone(previous.Directory.Namespaces)
	for _, name := range names {
		if namespace := directory.FindNamespace(t.Directory, name); namespace != nil {
			t.editNamespace(namespace)
		}
	}
}

// editNamespace returns the private entry for namespace, which t.Directory lists. The caller must use the result from then on.
func (t *transition) editNamespace(namespace *meridianv1.Namespace) *meridianv1.Namespace {
	if t.sharedDirectory == nil {
		return namespace
	}
	index, _ := directory.SearchNamespace(t.Directory, namespace.Name)
	entry := &t.Directory.Namespaces[index]
	if sharedIndex, isListed := directory.SearchNamespace(t.sharedDirectory, namespace.Name); isListed && t.sharedDirectory.Namespaces[sharedIndex] == *entry {
		*entry = (*entry).CloneVT()
	}
	return *entry
}

// shareUnchangedNamespaces replaces each private entry that equals the one in previous.
func (t *transition) shareUnchangedNamespaces(previous *State) {
	var changed []*meridianv1.Namespace
	var removedNames []string
	for change := range directory.IterateChanges(previous.Directory.Namespaces, t.Directory.Namespaces) {
		if change.After == nil {
			removedNames = append(removedNames, change.Name())
		} else {
			changed = append(changed, change.After)
		}
	}
	t.Directory.Namespaces = directory.MergeSorted(previous.Directory.Namespaces, changed, removedNames, (*meridianv1.Namespace).GetName)
}
