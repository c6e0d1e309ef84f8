package lockstate

// The format version is part of the replicated state, and selects how entries are
// applied. Version 2 adds Request.single_use and Session.used_acquire_ids. A
// version 1 state ignores both, as a release that reads only version 1 does.

import (
	"cmp"
	"fmt"

	"github.com/planetscale/vtprotobuf/protohelpers"
	"google.golang.org/protobuf/encoding/protowire"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

const (
	// LatestVersion is the format version of a new group's entries and snapshots.
	// Only the upgrade compares versions with it: each rule has its own constant.
	LatestVersion = 5
	// HistoryIDVersion adds Command.start_history.
	HistoryIDVersion = 3
	// GlobalLogIDVersion is the first version whose replicas obey the log ID and the
	// token ranges of an applied directory.
	GlobalLogIDVersion = 3
	singleUseVersion   = 2
	// valueSequenceVersion adds both fields named value_sequence.
	valueSequenceVersion = 3
	// rejectedReleaseVersion adds Lock.rejected_release_sequence.
	rejectedReleaseVersion = 5
	// From cancelWithoutRenewalVersion on, no replica counts a CANCEL with existing_only as a renewal.
	cancelWithoutRenewalVersion = 5
	// From wholeCancellationVersion on, a CANCEL with single_use also releases the locks of its grant that it omits.
	wholeCancellationVersion = 5
	// anyIncarnationVersion adds protocol.AnyIncarnation.
	anyIncarnationVersion = 5
	// knownFieldsVersion is the first version whose gateways reject unknown request fields.
	knownFieldsVersion = 3
	// lastTermCountVersion is the last version that counts unstable terms.
	lastTermCountVersion = 2
)

// Version returns the format version of the state's snapshots and next entry.
func (s *State) Version() uint32 { return s.version }

// EncodeUpgradeEntry returns the log entry that raises previousVersion to LatestVersion.
func EncodeUpgradeEntry(previousVersion uint32) []byte {
	return protocol.Marshal(&statepb.Entry{Version: LatestVersion, PreviousVersion: previousVersion})
}

func (s *State) setVersion(version uint32) error {
	if version < 1 || version > LatestVersion {
		return fmt.Errorf("format version is %d; this release reads versions 1 to %d", version, LatestVersion)
	}
	s.version = version
	return nil
}

func (s *State) applyEntryVersion(entry *statepb.Entry) error {
	if expected := cmp.Or(entry.PreviousVersion, entry.Version); expected != s.version {
		return fmt.Errorf("log entry is for a state with format version %d, but the state has version %d; this release reads versions 1 to %d",
			expected, s.version, LatestVersion)
	}
	return s.setVersion(entry.Version)
}

// lastRequestFields has the highest field number of Request that each earlier version's release knows.
var lastRequestFields = [knownFieldsVersion]protowire.Number{1: 20, 2: 21}

// decodeRequest reports whether the release of version would execute item. Its gateways
// forward a later field with any wire type, and its replicas ignore that field.
func decodeRequest(request *meridianv1.Request, item []byte, version uint32) (isValid bool) {
	if version >= knownFieldsVersion {
		return request.UnmarshalVTUnsafe(item) == nil
	}
	for len(item) > 0 {
		size, err := protohelpers.Skip(item)
		if err != nil || size > len(item) {
			return false
		}
		if number, _, _ := protowire.ConsumeTag(item); request.UnmarshalVTUnsafe(item[:size]) != nil && number <= lastRequestFields[version] {
			return false
		}
		item = item[size:]
	}
	request.SingleUse = request.SingleUse && version >= singleUseVersion
	if version < valueSequenceVersion {
		request.ValueSequence = 0
	}
	return true
}

// applyTermEvent keeps the state equal to that of the release that logged event.
func (s *State) applyTermEvent(event statepb.TermEvent) {
	if event == statepb.TermEvent_TERM_EVENT_STABLE {
		s.unstableTermCount = 0
	} else if s.version <= lastTermCountVersion {
		s.unstableTermCount++
	}
}
