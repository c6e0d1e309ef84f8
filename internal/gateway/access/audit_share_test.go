package access

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestOneIdentityCannotFillTheAuditLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), AuditFileName)
		log, _ := openTestLog(t, path)
		syncRecord := func(identity string) error {
			request := &meridianv1.Request{Name: strings.Repeat("a", 100<<10)}
			return log.SyncRecord(t.Context(), AuditRecord{Event: AuditRequested, Identity: identity, Request: request})
		}
		syncRecords := func(identity string) (err error) {
			for i := 0; i < 20 && err == nil; i++ {
				err = syncRecord(identity)
			}
			return err
		}
		require.NoError(t, syncRecords("tenant"))

		// A sparse file takes no space. The margins allow for the volume's other users.
		var volume syscall.Statfs_t
		require.NoError(t, syscall.Statfs(path, &volume))
		limit := getAuditSizeLimit(volume.Blocks*uint64(volume.Bsize), volume.Bavail*uint64(volume.Bsize))
		require.NoError(t, os.Truncate(path, int64(limit/10*7)))
		require.ErrorContains(t, syncRecords("tenant"), `identity "tenant" has used its share`)
		require.NoError(t, syncRecord("operator"))
		require.ErrorContains(t, log.GetFailure(), "has used its share")

		require.NoError(t, os.Rename(path, path+".1"))
		time.Sleep(3 * auditCheckInterval)
		require.NoError(t, log.GetFailure())
		require.NoError(t, syncRecords("tenant"))
	})
}

func TestAuditLineHasTheSizeThatItsShareIsCharged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, name := filepath.Join(t.TempDir(), AuditFileName), strings.Repeat("<&>", 100)
		log, _ := openTestLog(t, path)
		require.NoError(t, log.SyncRecord(t.Context(), AuditRecord{Event: AuditRequested, Identity: "tenant", Request: &meridianv1.Request{Name: name}}))
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Less(t, len(content), auditLineOverhead+len(name))
	})
}
