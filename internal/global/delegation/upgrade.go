package delegation

import "github.com/cinderholt/meridian/internal/directory"

// upgradeFormat raises the format version by one step. The version is replicated
// state, so every voter applies an entry by the same rules: a rule that a version
// introduces tests State.Version.
func (t *transition) upgradeFormat(version uint32, mayLackLongNamespaces bool) *Rejection {
	if version != t.Version+1 {
		return rejectPrecondition("the format version is %d, expected %d", t.Version, version-1)
	}
	// From version 1, the directory follows in startTerm, which also starts a round of reports.
	if t.Directory.Version >= tokenRangeVersion {
		t.Directory.Version = version
	}
	if version == directory.MinimumHoldVersion { // A rollback may have undone an earlier upgrade, and lost namespaces.
		t.Directory.MayReplaceCluster = true
	}
	t.Version = version
	if version == tokenOffsetVersion {
		t.adoptTokenLead()
	}
	if version == prunedNamesVersion {
		t.recordEarlierPruning()
	}
	if version == directory.ResidualValidityVersion {
		t.recordEarlierTransfers()
		if t.MayLackLongNamespaces = false; mayLackLongNamespaces { // Guard OLD_FORMAT_UPGRADE.
			t.recordLongPrefixValidity()
		}
	}
	return nil
}
