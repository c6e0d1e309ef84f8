package httpapi_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

// An operator has copied revoked.txt only to the voter.
func TestRevocationReachesANodeWithoutTheFile(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	shared, edited := c.config, *c.config
	edited.TLS.Directory = t.TempDir()
	voter := shared.Nodes[voterIndex].Name
	for _, name := range []string{"ca.crt", voter + ".crt", voter + ".key"} {
		require.NoError(t, os.Symlink(filepath.Join(shared.TLS.Directory, name), filepath.Join(edited.TLS.Directory, name)))
	}
	c.stopNode(voterIndex)
	c.config = &edited
	c.startNode(voterIndex)
	c.config = shared

	isAccepted := func(api *caller) bool {
		_, err := api.Get(t.Context(), &meridianv1.GetRequest{Lock: lockPath})
		return err == nil
	}
	worker, operator := c.connect("worker", 0), c.connect("operator", 0)
	require.True(t, isAccepted(worker))
	serial, err := pki.ReadSerial(shared.TLS.Directory, "worker")
	require.NoError(t, err)
	require.NoError(t, pki.RevokeCertificate(edited.TLS.Directory, serial, "worker"))
	isOnlyWorkerRejected := func() bool { return isAccepted(operator) && !isAccepted(worker) }
	polltest.WaitUntil(t, testTimeout, isOnlyWorkerRejected)
	c.stopNode(0)
	c.startNode(0)
	polltest.WaitUntil(t, testTimeout, isOnlyWorkerRejected)
}
