package protocol

// A fencing token is a positive int64. This is its layout for an epoch that started
// under global format version 1; later epochs have explicit ranges. From the highest
// bit it holds a zero, the restore generation, the count of the namespace's assignments
// in that generation, and a sequence. The generation and the count form the epoch.
const (
	GenerationBits = 6
	AssignmentBits = 17
	SequenceBits   = 40

	MaxGeneration = 1<<GenerationBits - 1
	MaxAssignment = 1<<AssignmentBits - 1
	MaxSequence   = 1<<SequenceBits - 1
)

// GetTokenFloor returns a value below every token of epoch and above every
// token of earlier epochs.
func GetTokenFloor(epoch NamespaceEpoch) Token { return Token(epoch << SequenceBits) }
