package directory

import (
	"fmt"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// DescribeAbort tells an operator the cause of namespace.LastAbort, and its remedy.
func DescribeAbort(namespace *meridianv1.Namespace) (cause, remedy string) {
	source, destination := namespace.GetGroup(), namespace.GetLastAbort().GetDestinationGroup()
	switch namespace.GetLastAbort().GetCause() {
	case meridianv1.AbortCause_ABORT_CAUSE_SOURCE_UNRESPONSIVE:
		return fmt.Sprintf("the global leader got no report from group %s", source), "check that the group has a leader that reaches the voters"
	case meridianv1.AbortCause_ABORT_CAUSE_GLOBAL_LEADER_UNRESPONSIVE:
		return fmt.Sprintf("group %s did not hear from the global leader", source), "check the links from the voters to the group"
	case meridianv1.AbortCause_ABORT_CAUSE_DESTINATION_UNRESPONSIVE:
		return fmt.Sprintf("group %s did not acknowledge the table that group %s sent", destination, source),
			"check the links between the two groups, and that each one's configuration file lists the other"
	case meridianv1.AbortCause_ABORT_CAUSE_DESTINATION_FULL:
		return fmt.Sprintf("the table exceeds the size limit of group %s", destination), "move other namespaces out of that group, or add a group"
	case meridianv1.AbortCause_ABORT_CAUSE_DESTINATION_NOT_RENEWING:
		return fmt.Sprintf("group %s stopped renewing its lease", destination), "check that the group has a leader that reaches the other regions"
	case meridianv1.AbortCause_ABORT_CAUSE_HISTORY_REPLACED:
		return fmt.Sprintf("a majority of group %s or %s rebooted or was restored", source, destination), "move the namespace again"
	case meridianv1.AbortCause_ABORT_CAUSE_NAMESPACE_IN_USE:
		return "a lock was held", "release it, or confirm the deletion"
	case meridianv1.AbortCause_ABORT_CAUSE_DESTINATION_OUTDATED:
		return fmt.Sprintf("group %s has an earlier format than group %s", destination, source),
			fmt.Sprintf("upgrade every replica of group %s, and move the namespace again", destination)
	default:
		return "the cause is unknown", "read the log of the global leader"
	}
}

// IsBeingDeleted reports whether namespace, which may be nil, has a pending deletion.
func IsBeingDeleted(namespace *meridianv1.Namespace) bool {
	return namespace.GetMove() != nil && namespace.Move.DestinationGroup == ""
}

// CheckDeletion compares current with started, in which the namespace name has a pending deletion.
// It returns false and nil once that namespace is gone, and can have no holder.
func CheckDeletion(started, current *meridianv1.Directory, name string) (isPending bool, err error) {
	before, after := FindNamespace(started, name), FindNamespace(current, name)
	switch isSameLog := current.GetLogId() == started.LogId; {
	case IsBeingDeleted(after), after == nil && current.GetRecovery() != nil:
		return true, nil
	case after == nil, isSameLog && after.CreationId != before.CreationId && after.Epoch > before.Epoch:
		return false, nil
	case after.LastAbort.GetCause() == meridianv1.AbortCause_ABORT_CAUSE_NAMESPACE_IN_USE && after.LastAbort.MoveId >= before.Move.GetId():
		return false, fmt.Errorf("nothing was deleted: namespace %q has a held lock or election", name)
	default:
		return false, fmt.Errorf("namespace %s still exists: a takeover, a recovery or a restore may have undone its deletion", name)
	}
}
