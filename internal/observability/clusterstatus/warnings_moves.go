package clusterstatus

import (
	"fmt"

	"github.com/cinderholt/meridian/internal/directory"
)

// minReportedAbortCount omits a single abort, which any restart can cause.
const minReportedAbortCount = 2

// checkAbortedMoves gives one warning for each pair of groups, because a drain moves many namespaces.
func (b *builder) checkAbortedMoves() {
	for _, namespace := range b.directory.GetNamespaces() {
		if abort := namespace.LastAbort; abort.GetCount() >= minReportedAbortCount {
			cause, remedy := directory.DescribeAbort(namespace)
			b.addWarning(SeverityWarning, "moves_aborted", namespace.Group+"->"+abort.DestinationGroup,
				fmt.Sprintf("the last %d moves of namespace %s were aborted, because %s", abort.Count, namespace.Name, cause),
				fmt.Sprintf("%s; to keep the namespace where it is, run `meridian namespace move %s --to-group %s`", remedy, namespace.Name, namespace.Group))
		}
	}
}
