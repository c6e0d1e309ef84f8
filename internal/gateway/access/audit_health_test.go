package access

import (
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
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

// openTestLog must be called in a synctest bubble, in which a sleep waits for the log's checks.
func openTestLog(t *testing.T, path string) (log *AuditLog, syncRecord func() error) {
	log, err := OpenAuditLog(filepath.Dir(path), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(log.Close)
	return log, func() error {
		return log.SyncRecord(t.Context(), AuditRecord{Event: AuditRequested, Request: &meridianv1.Request{}})
	}
}

func TestAuditLogStopsAtTheReserveUntilItIsRotated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), AuditFileName)
		log, syncRecord := openTestLog(t, path)
		measureVolume := func() (freeSize, reserve int64) {
			var volume syscall.Statfs_t
			require.NoError(t, syscall.Statfs(path, &volume))
			freeSize = int64(volume.Bavail * uint64(volume.Bsize))
			return freeSize, min(freeSize, int64(volume.Blocks*uint64(volume.Bsize)/4), maxReservedSpace)
		}

		// A sparse file takes no space. The margins allow for the volume's other users.
		freeSize, reserve := measureVolume()
		require.NoError(t, os.Truncate(path, (freeSize-reserve)/8))
		require.NoError(t, syncRecord())
		freeSize, reserve = measureVolume()
		require.NoError(t, os.Truncate(path, freeSize-reserve/16))
		require.ErrorContains(t, syncRecord(), "exceeds the free space")
		time.Sleep(3 * auditCheckInterval)
		require.Error(t, log.GetFailure())

		require.NoError(t, os.Rename(path, path+".1"))
		time.Sleep(3 * auditCheckInterval)
		require.NoError(t, log.GetFailure())
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Regexp(t, `^{.*"event":"resumed".*"dropped_count":1}\n$`, string(content))
		require.NoError(t, syncRecord())
	})
}

func TestAuditLogResumesOnlyAfterAProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), AuditFileName)
		require.NoError(t, os.MkdirAll(filepath.Join(path+probeSuffix, "entry"), 0o700)) // It makes each probe fail.
		log, _ := openTestLog(t, path)
		require.Error(t, log.GetFailure())
		time.Sleep(3 * auditCheckInterval)
		require.Error(t, log.GetFailure())
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Empty(t, content)

		require.NoError(t, os.RemoveAll(path+probeSuffix))
		time.Sleep(3 * auditCheckInterval)
		require.NoError(t, log.GetFailure())
		require.NoFileExists(t, path+probeSuffix)
	})
}
