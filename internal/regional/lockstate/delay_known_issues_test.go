package lockstate

import (
	"fmt"
	"testing"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

func TestLocalReadIgnoresManyUncopiedRecordsAfterASnapshot(t *testing.T) {
	f := newCopyFixture(t)
	for index := range maxUncopiedRecordsSize / protocol.MaxNameLength {
		f.send(fromRemote, buildAcquire(uint64(2+index), false, fmt.Sprintf("%0*d", protocol.MaxNameLength, index)))
	}
	f.stallCopy()
	restored := f.restoreSnapshot()
	f.context.Now = f.context.Now.Add(2 * uncopiedRecordsInterval)
	_, size := f.getTable().tracker.buildUncopiedRecords()
	command := f.state.BuildAcknowledgementCommand()
	f.replaceLeader(restored)
	if command != nil {
		f.apply(command)
	}
	failure := knownissuetest.Check(!f.isReadDelayed("unused"), "the read of an unused lock waits (the records exceed their limit: %t)", size > maxUncopiedRecordsSize)
	knownissuetest.ExpectFailure(t, failure, "exceed their limit: true")
}
