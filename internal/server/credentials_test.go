package server

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

// Opening a FIFO without a writer blocks, as a read from a stalled file system does.
func TestStalledTLSFileIsLoggedAndDelaysOnlyItsOwnRevocations(t *testing.T) {
	const timeout = 30 * time.Second
	directory := t.TempDir()
	require.NoError(t, pki.CreateAuthority(directory))
	require.NoError(t, pki.IssueNodeCertificate(directory, "node", nil, time.Hour))
	credentials, err := pki.LoadNodeCredentials(directory, "node")
	require.NoError(t, err)
	watchClient := func(name string) (serial string, isClosed *atomic.Bool) {
		require.NoError(t, pki.IssueClientCertificate(directory, name, time.Hour))
		pair, err := tls.LoadX509KeyPair(pki.GetCertificatePath(directory, name), pki.GetKeyPath(directory, name))
		require.NoError(t, err)
		isClosed = new(atomic.Bool)
		_, err = credentials.WatchPeer(tls.ConnectionState{PeerCertificates: []*x509.Certificate{pair.Leaf}}, func() { isClosed.Store(true) })
		require.NoError(t, err)
		serial, err = pki.ReadSerial(directory, name)
		require.NoError(t, err)
		return serial, isClosed
	}
	peerSerial, isPeerRevocationApplied := watchClient("first")
	fileSerial, isFileRevocationApplied := watchClient("second")
	logFile, err := os.Create(filepath.Join(directory, "log"))
	require.NoError(t, err)
	defer logFile.Close()
	waitForLog := func(expected string) {
		polltest.WaitUntil(t, timeout, func() bool {
			text, _ := os.ReadFile(logFile.Name())
			return strings.Contains(string(text), expected)
		})
	}
	path := pki.GetRevocationPath(directory)
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	s := &Server{lifetime: t.Context(), credentials: credentials, revocations: &revocationStore{}, logger: slog.New(slog.NewTextHandler(logFile, nil))}
	s.config.Store(&config.Config{})
	go s.monitorCredentials()

	waitForLog("has stalled")
	_, err = credentials.AddRevocations([]string{peerSerial})
	require.NoError(t, err)
	polltest.WaitUntil(t, timeout, isPeerRevocationApplied.Load)

	// The stalled read returns the contents from before the revocation.
	writer, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	require.NoError(t, os.Remove(path))
	require.NoError(t, pki.RevokeCertificate(directory, fileSerial, "second"))
	require.NoError(t, writer.Close())
	polltest.WaitUntil(t, timeout, isFileRevocationApplied.Load)
	waitForLog("has finished")
}
