package httpapi_test

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

func (c *cluster) restartVoterWithOwnTLSDirectory(t *testing.T) (directory string) {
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
	return edited.TLS.Directory
}

// An operator has copied revoked.txt only to the voter.
func TestRevocationReachesANodeWithoutTheFile(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	shared, voterDirectory := c.config, c.restartVoterWithOwnTLSDirectory(t)

	isAccepted := func(api *caller) bool {
		_, err := api.Get(t.Context(), &meridianv1.GetRequest{Lock: lockPath})
		return err == nil
	}
	worker, operator := c.connect("worker", 0), c.connect("operator", 0)
	require.True(t, isAccepted(worker))
	serial := c.revokeWorker(t, voterDirectory)
	isOnlyWorkerRejected := func() bool { return isAccepted(operator) && !isAccepted(worker) }
	polltest.WaitUntil(t, testTimeout, isOnlyWorkerRejected)
	c.waitForStoredSerial(t, 0, serial, true)
	c.stopNode(0)
	c.startNode(0)
	require.Error(t, c.connect("worker", 0).checkLiveness(t), "the restarted node accepted the revoked certificate")
	polltest.WaitUntil(t, testTimeout, isOnlyWorkerRejected)

	// The voter still lists the certificate, and nothing restarts.
	require.NoError(t, pki.ReinstateCertificate(shared.TLS.Directory, serial, "worker"))
	polltest.WaitUntil(t, testTimeout, func() bool { return isAccepted(worker) })
	c.waitForStoredSerial(t, 0, serial, false)
	c.stopNode(0)
	c.startNode(0)
	polltest.WaitUntil(t, testTimeout, func() bool { return isAccepted(worker) })
}

func TestRevocationEndsACallThatPrecedesAPipelinedRequest(t *testing.T) {
	testPipelinedWait(t, func(c *cluster, _ *tls.Conn) {
		serial, err := pki.ReadSerial(c.config.TLS.Directory, "worker")
		require.NoError(t, err)
		require.NoError(t, pki.RevokeCertificate(c.config.TLS.Directory, serial, "worker"))
	})
}

// testPipelinedWait checks that a waiting Acquire stops renewing its session after endConnection.
func testPipelinedWait(t *testing.T, endConnection func(*cluster, *tls.Conn)) {
	t.Parallel()
	c := startCluster(t)
	operator := c.connect("operator", 0)
	holder := operator.holdLock()
	conn, err := tls.Dial("tcp", c.config.Nodes[0].HTTPAddress, c.loadCredentials("worker").DialConfig(""))
	require.NoError(t, err)
	defer conn.Close()
	body := fmt.Sprintf(`{"session": %q, "lock": %q, "acquire_id": 1, "wait_ms": 3600000}`, c.connect("worker", 0).openSessionWithTTL("waiter", 3000), lockPath)
	_, err = fmt.Fprintf(conn, "POST /meridian.v1.LockService/Acquire HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	require.NoError(t, err)
	operator.waitForWaiterCount(1)
	_, err = fmt.Fprint(conn, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
	require.NoError(t, err)

	endConnection(c, conn)
	polltest.WaitUntil(t, testTimeout, func() bool {
		_, err := operator.RenewSessions(t.Context(), &meridianv1.RenewSessionsRequest{Sessions: []string{holder.Session}})
		require.NoError(t, err)
		return operator.getState().WaiterCount == 0
	})
	require.Equal(t, holder.Token, operator.getState().Token)
}

// No node has the file any longer, and the first one was down throughout.
func TestNodeLearnsARevocationFromAPeerWithoutTheFile(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.stopNode(0)
	serial := c.revokeWorker(t, c.restartVoterWithOwnTLSDirectory(t))
	c.waitForStoredSerial(t, 1, serial, true)
	for index := 1; index <= voterIndex; index++ {
		c.stopNode(index)
	}
	c.startNode(1)
	c.startNode(0)
	c.requireOnlyWorkerRejected(t)
}

func TestSoleReplicaKeepsARevocationWithoutItsFile(t *testing.T) {
	t.Parallel()
	c := startCluster(t, func(cfg *config.Config) { cfg.Nodes[0].AdditionalGroups = []string{"single"} })
	for index := 1; index <= voterIndex; index++ {
		c.stopNode(index)
	}
	worker, operator := c.connect("worker", 0), c.connect("operator", 0)
	c.waitForStoredSerial(t, 0, c.revokeWorker(t, c.config.TLS.Directory), true)
	c.stopNode(0)
	require.NoError(t, os.Remove(pki.GetRevocationPath(c.config.TLS.Directory)))
	c.startNode(0)
	require.Error(t, worker.checkLiveness(t))
	require.NoError(t, operator.checkLiveness(t))
}

func (c *cluster) revokeWorker(t *testing.T, directory string) (serial string) {
	serial, err := pki.ReadSerial(c.config.TLS.Directory, "worker")
	require.NoError(t, err)
	require.NoError(t, pki.RevokeCertificate(directory, serial, "worker"))
	return serial
}

// requireOnlyWorkerRejected waits until the first node admits clients.
func (c *cluster) requireOnlyWorkerRejected(t *testing.T) {
	polltest.WaitUntil(t, testTimeout, func() bool {
		status, _ := c.connect("operator", 0).sendRequest("/metrics", "")
		return status == http.StatusOK
	})
	require.Error(t, c.connect("worker", 0).checkLiveness(t))
}

// checkLiveness fails only if the node rejects the connection.
func (c *caller) checkLiveness(t *testing.T) error {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.url+"/healthz", nil)
	require.NoError(t, err)
	response, err := c.transport.RoundTrip(request)
	if err == nil {
		require.NoError(t, response.Body.Close())
	}
	return err
}

func (c *cluster) waitForStoredSerial(t *testing.T, nodeIndex int, serial string, isListed bool) {
	polltest.WaitUntil(t, testTimeout, func() bool {
		stored, err := os.ReadFile(filepath.Join(c.config.Nodes[nodeIndex].DataDirectory, "peer-revocations.json"))
		return err == nil && strings.Contains(string(stored), serial) == isListed
	})
}
