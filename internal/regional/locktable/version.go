package locktable

// Each constant is the first regional format version with a rule.
const (
	// ExactRepetitionVersion rejects an ACQUIRE that differs from the acquisition with its ID, and adds Hold.min_hold_ms.
	ExactRepetitionVersion = 7
	// sharedTombstoneKeyVersion rejects an attach for as long as any tombstone has its key.
	sharedTombstoneKeyVersion = 7
)
