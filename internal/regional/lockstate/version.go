package lockstate

// The format version is part of the replicated state, and selects how entries are
// applied. Package legacytable has the rules of each version before 6.

import (
	"cmp"
	"fmt"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

const (
	// LatestVersion is the format version to which every group raises its entries and snapshots.
	// Only the upgrade compares versions with it: each rule has its own constant.
	LatestVersion = 7
	// foundingVersion is that of the previous release, and of every new log. Its founders must create equal
	// snapshots, but cannot know whether the cluster may still return to that release.
	foundingVersion = 6
	// missedRecoveryVersion is the first version in which a new history restarts State.globalLogTime.
	missedRecoveryVersion = 7
	// answeredCopyVersion is the first version whose replicas record the copy of a granted ACQUIRE as a renewal.
	answeredCopyVersion = 7
	// CurrentRulesVersion is the first version that package locktable applies.
	CurrentRulesVersion = 6
	// FastPolicyVersion is the first version whose replicas know POLICY_FAST.
	FastPolicyVersion = 6
	// SyncNoticeVersion is the first version whose replicas send sync notices.
	SyncNoticeVersion = 6
	// AttachmentIDVersion is the first version whose followers confirm no heartbeat that names renewals which they lack.
	AttachmentIDVersion = 6
	// HistoryIDVersion adds Command.start_history.
	HistoryIDVersion = 3
	// GlobalLogIDVersion is the first version whose replicas obey the log ID and the
	// token ranges of an applied directory.
	GlobalLogIDVersion = 3
	// lastTermCountVersion is the last version that counts unstable terms.
	lastTermCountVersion = 2
)

// NewFoundingState returns the first state of a group's log.
func NewFoundingState() *State {
	s := New()
	s.version = foundingVersion
	return s
}

// Version returns the format version of the state's snapshots and next entry.
func (s *State) Version() uint32 { return s.version }

// Version returns the format version of the table's state.
func (t *Table) Version() uint32 { return t.shared.version }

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
	if err := s.setVersion(entry.Version); err != nil || entry.PreviousVersion == 0 {
		return err
	}
	for _, table := range s.tables {
		isLegacy := !table.HasHeader
		if table.selectRules(&s.version); isLegacy && table.HasHeader {
			s.markConvertedTable(table)
			table.followSecondary()
		}
	}
	return nil
}

// markConvertedTable makes table outlast unknown minimum holds if the group has ever lost entries. Disks from before
// the upgrade return it to a format without holds, in which a new table does not record that it replaces another.
func (s *State) markConvertedTable(table *Table) { table.HasPredecessor = s.historyID != 0 }

// applyTermEvent keeps the state equal to that of the release that logged event.
func (s *State) applyTermEvent(event statepb.TermEvent) {
	if event == statepb.TermEvent_TERM_EVENT_STABLE {
		s.unstableTermCount = 0
	} else if s.version <= lastTermCountVersion {
		s.unstableTermCount++
	}
}
