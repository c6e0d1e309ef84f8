package access

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestAuditLogReportsItsFailureBeforeAnAction(t *testing.T) {
	// A sealed file can be opened and synced, but each write fails with EPERM.
	descriptor, err := unix.MemfdCreate(AuditFileName, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	_, err = unix.FcntlInt(uintptr(descriptor), unix.F_ADD_SEALS, unix.F_SEAL_GROW)
	require.NoError(t, err)
	dataDirectory := t.TempDir()
	require.NoError(t, os.Symlink(fmt.Sprintf("/proc/self/fd/%d", descriptor), filepath.Join(dataDirectory, AuditFileName)))
	auditLog, err := OpenAuditLog(dataDirectory, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer auditLog.Close()

	require.ErrorIs(t, auditLog.GetFailure(), unix.EPERM)
	require.ErrorIs(t, auditLog.SyncRecord(t.Context(), AuditRecord{Event: AuditRequested, Request: &meridianv1.Request{}}), unix.EPERM)
}
