package knownissues

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/gateway/access"
)

func TestReopenedAuditLogStillReportsItsFailure(t *testing.T) {
	// A sealed file can be opened and synced, but each write fails with EPERM. Other files of the directory are unaffected.
	descriptor, err := unix.MemfdCreate(access.AuditFileName, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	_, err = unix.FcntlInt(uintptr(descriptor), unix.F_ADD_SEALS, unix.F_SEAL_GROW)
	require.NoError(t, err)
	dataDirectory := t.TempDir()
	require.NoError(t, os.Symlink(fmt.Sprintf("/proc/self/fd/%d", descriptor), filepath.Join(dataDirectory, access.AuditFileName)))

	runGateway := func() (initialFailure error) {
		auditLog, err := access.OpenAuditLog(dataDirectory, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		defer auditLog.Close()
		initialFailure = auditLog.GetFailure()
		record := access.AuditRecord{Event: access.AuditRequested, Request: &meridianv1.Request{}}
		require.ErrorIs(t, auditLog.SyncRecord(t.Context(), record), unix.EPERM)
		return initialFailure
	}
	_ = runGateway()
	expectFailure(t, errors.Is(runGateway(), unix.EPERM), "after a restart, the audit log reports its failure before the first action")
}
