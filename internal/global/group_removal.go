package global

import (
	"fmt"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/global/delegation"
	"github.com/cinderholt/meridian/internal/removalgate"
)

// checkHistoriesCopied rejects the removal of the group called name while its running replicas have records that the owners lack.
func (v *Voter) checkHistoriesCopied(name string) *delegation.Rejection {
	current := v.Directory()
	group := directory.FindGroup(current, name)
	if group == nil || group.Removing || group.Destroyed {
		return nil
	}
	rejection := &delegation.Rejection{Status: meridianv1.Status_STATUS_FAILED_PRECONDITION}
	for _, namespace := range current.Namespaces {
		// The state machine would accept the removal after an entry in the pipeline that completes a move.
		if namespace.Group == name && namespace.History != nil {
			rejection.Message = fmt.Sprintf("group %q owns namespace %q: move or delete it first", name, namespace.Name)
			return rejection
		}
	}
	if err := v.removals.CheckRemoval(current, name, group.Members.GetNodes(), v.environment.Now()); err != nil {
		rejection.Message, rejection.RetryAfter = err.Error(), removalgate.QueryInterval
		return rejection
	}
	return nil
}
