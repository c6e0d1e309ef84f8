package clusterstatus

import (
	"fmt"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// checkHistoryFetches warns because the loss of another replica's disk could otherwise take the last copy of a record.
func (b *builder) checkHistoryFetches(group Group) {
	for _, member := range group.Members {
		if count := b.statuses[nodeRole{member.Node, meridianv1.Role_ROLE_REPLICA, group.Name}].GetFetchedHistoryCount(); count > 0 {
			b.addWarning(SeverityWarning, "history_incomplete", member.Node,
				fmt.Sprintf("replica %s is fetching the history of %s", member.Node, formatCount(int(count), "namespace")),
				"let it finish before you replace another disk or machine")
		}
	}
}
