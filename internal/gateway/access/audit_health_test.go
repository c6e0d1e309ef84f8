package access

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRotatedAuditLogsLeaveTheReserve(t *testing.T) {
	const volumeSize, rotationCount = 100 << 30, 100
	freeSize := uint64(volumeSize)
	for range rotationCount {
		fileSize := uint64(0)
		for fileSize < getAuditSizeLimit(volumeSize, freeSize) {
			fileSize, freeSize = fileSize+minAuditSize, freeSize-minAuditSize
		}
		require.NotZero(t, fileSize, "operators can act after a rotation")
	}
	require.GreaterOrEqual(t, freeSize, uint64(maxReservedSpace-rotationCount*minAuditSize))
}
