package simulation

import (
	"fmt"
	"time"

	"github.com/cinderholt/meridian/internal/directory"
)

func init() {
	LongDirected = append(LongDirected, Scenario{"minimum-hold-after-many-deletions", runMinimumHoldAfterManyDeletions})
}

// runMinimumHoldAfterManyDeletions creates a namespace with a new name, before and after more deletions than the directory remembers.
//
// Expected: both grant a minimum hold at once. A namespace with a forgotten name does not.
func runMinimumHoldAfterManyDeletions(s *simulation) {
	const deletionCount = 257
	s.configureScript(1, 1, 1)
	s.startScript()
	create := func(name string) {
		s.createNamespace(name)
		s.waitForCondition("the namespace has an owner", func() bool { return directory.FindNamespace(s.directory, name).GetGroup() != "" })
	}
	create("before")
	s.runFor(time.Second)
	s.expectGranted(s.requestWithMinimumHold("before", false))
	for index := range deletionCount {
		name := fmt.Sprint("deleted", index)
		create(name)
		s.deleteNamespace(name)
		s.waitForCondition("the namespace is deleted", func() bool { return directory.FindNamespace(s.directory, name) == nil })
	}
	create("after")
	s.runFor(2 * scriptDuration)
	s.expectGranted(s.requestWithMinimumHold("after", false))
	create("deleted0")
	s.runFor(2 * scriptDuration)
	s.expectWaiting(s.requestWithMinimumHold("deleted0", false))
}
