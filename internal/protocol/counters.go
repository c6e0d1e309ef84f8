package protocol

// Messages carry these counters as plain integers. Code converts a field where it
// reads or writes the message, so the compiler rejects one counter in the role of another.
type (
	// Token is a fencing token, or a revision of a lock table: a grant's token is
	// the revision that created it.
	Token int64
	// NamespaceEpoch rises each time that the global group gives a namespace a new range of tokens.
	NamespaceEpoch uint64
	// LeaseEpoch rises each time that a delegation lease expires or is reconfigured.
	LeaseEpoch uint64
	// DirectoryIndex is the global log index of a directory's last change.
	DirectoryIndex uint64
	// MoveID identifies one planned move of a namespace.
	MoveID uint64
)

// GetStartIndex returns the index of the first directory that lists the move.
func (id MoveID) GetStartIndex() DirectoryIndex { return DirectoryIndex(id) }
