package e2e

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/protocol"
)

// identityGateway is the only gateway that issued identities use, because
// limits and audit logs are per gateway.
const identityGateway = "us-east-1"

func TestSecurity(t *testing.T) {
	rights := map[string]string{"reader": "read", "worker": "lock", "owner": "admin", "limited": "read", "revoked": "lock"}
	c := startCluster(t, devcluster.Options{Regions: oneRegion, EditConfig: func(cfg *config.Config) {
		cfg.Namespaces = append(cfg.Namespaces, config.Namespace{Name: "private", Group: usEast})
		cfg.Limits = []config.IdentityLimits{{Identity: "limited", MaxConnections: 1, MaxRequestsPerSecond: 3, MaxWatches: 1}}
		for identity, right := range rights {
			cfg.Access = append(cfg.Access, config.AccessRule{Identity: identity, Namespaces: []string{"us-*"}, Rights: []string{right}})
		}
	}})
	load := c.startLoad(usEast, usEast)
	c.runStep("rights", testRights)
	c.runStep("session ownership", testSessionOwnership)
	c.runStep("client certificate as peer", testClientCertificateIsNotPeer)
	c.runStep("audit log", testAuditLog)
	c.runStep("limits", testIdentityLimits)
	c.runStep("revocation", func(t *testing.T, c *testCluster) {
		holder := c.newIdentityCLI("revoked").startCommand("lock", "--ttl", shortTTL.String(), "us-east/revoked", "--", "sh", "-c", "echo held; exec sleep 600")
		holder.waitForLine("held")
		c.newCLI(usEast).runCommand("namespace", "create", "us-revoked")
		elector := c.startIdentityElector("revoked", "us-revoked/set")
		delete(rights, "revoked")
		require.NoError(t, c.ReloadConfig(c.ctx))
		holder.requireExit(exitLockLost)
		require.ErrorIs(t, elector.Wait(), client.ErrPermissionDenied)
		c.newCLI(usEast).runCommand("namespace", "delete", "us-revoked", "--confirm", "us-revoked")
		c.acquireLock(usEast, "us-east/revoked")
	})
	c.runStep("reissued client certificate", testReissueRevokesClientCertificate)
	c.runStep("revoked node certificate", testRevokedNodeIsExcluded)
	c.runStep("authority rotation", testAuthorityRotation)
	load.requireNoLockLost()
}

// issueIdentity returns the settings of a new certificate for identity.
func (c *testCluster) issueIdentity(identity string) devcluster.ClientSettings {
	directory, settings := c.CertificateDirectory(), c.getSettings(identityGateway)
	c.newCLI(usEast).runCommand("certs", "client", "--reissue", "--cert-dir", directory, identity)
	settings.CertFile, settings.KeyFile = pki.GetCertificatePath(directory, identity), pki.GetKeyPath(directory, identity)
	return settings
}

func (c *testCluster) newIdentityCLI(identity string) commandRunner {
	return commandRunner{t: c.t, environment: c.issueIdentity(identity).FormatEnvironment()}
}

func testRights(t *testing.T, c *testCluster) {
	// Each identity may run one more command than the previous one.
	identities := []string{"unlisted", "reader", "worker", "owner"}
	commands := []string{
		"get us-east/rights", "lock us-east/rights -- true", "namespace create us-owned",
		"get private/rights", "watch private/rights", "list locks private", "top private", "namespace delete private",
		"region drain us-east", "member remove us-east-2 --group us-east", "backup " + filepath.Join(t.TempDir(), "backup"),
	}
	for allowedCount, identity := range identities {
		cli := c.newIdentityCLI(identity)
		for _, command := range commands[:allowedCount] {
			cli.runCommand(strings.Fields(command)...)
		}
		for _, command := range commands[allowedCount:] {
			cli.runFailingCommand(exitPermissionDenied, strings.Fields(command)...)
		}
	}
	require.Contains(t, c.newIdentityCLI("unlisted").runFailingCommand(exitPermissionDenied, "status"), "unlisted")
	require.NotContains(t, c.newIdentityCLI("reader").runCommand("status", "--json"), "private")
}

func testSessionOwnership(t *testing.T, c *testCluster) {
	const sessionID, name = 42, "owned"
	acquired := dialGateway(t, c.issueIdentity("worker")).sendRequest(&meridianv1.Request{
		Id: 1, Operation: meridianv1.Operation_OPERATION_ACQUIRE, Namespace: usEast, Name: name,
		SessionId: sessionID, Attach: &meridianv1.Attach{Nonce: 1, TtlMs: 15000},
	})
	require.Equal(t, meridianv1.Status_STATUS_OK, acquired.Status, acquired.Message)
	for _, identity := range []string{"owner", "worker"} {
		connection, isSessionOwner := dialGateway(t, c.issueIdentity(identity)), identity == "worker"
		renewed := connection.sendRequest(&meridianv1.Request{
			Id: 2, Operation: meridianv1.Operation_OPERATION_RENEW, Namespace: usEast,
			SessionIds: []uint64{sessionID}, Incarnations: []uint64{acquired.Incarnation},
		})
		require.Equal(t, isSessionOwner, slices.Equal(renewed.Renewals, []uint64{1}), "renewal by %s: %v", identity, renewed)
		released := connection.sendRequest(&meridianv1.Request{
			Id: 3, Operation: meridianv1.Operation_OPERATION_RELEASE, Namespace: usEast, Name: name,
			SessionId: sessionID, Incarnation: acquired.Incarnation, Token: acquired.Token,
		})
		require.Equal(t, isSessionOwner, released.Status == meridianv1.Status_STATUS_OK, "release by %s: %v", identity, released)
		require.Equal(t, !isSessionOwner, c.newCLI(usEast).getLock("us-east/"+name).Held)
	}
}

func testClientCertificateIsNotPeer(t *testing.T, c *testCluster) {
	// The certificate has a node's name, and differs only in its kind.
	const nodeName = "us-east-2"
	directory, settings := t.TempDir(), c.getSettings(usEast)
	require.NoError(t, os.CopyFS(directory, os.DirFS(c.CertificateDirectory())))
	settings.CertFile, settings.KeyFile = pki.GetCertificatePath(directory, nodeName), pki.GetKeyPath(directory, nodeName)
	require.NoError(t, errors.Join(os.Remove(settings.CertFile), os.Remove(settings.KeyFile)))
	c.newCLI(usEast).runCommand("certs", "client", "--cert-dir", directory, nodeName)

	socket := dialTLS(t, c.getNode("us-east-1").PeerAddress, settings)
	hello := `{"cluster": "dev", "from": "` + nodeName + `", "to": "us-east-1"}`
	_, err := socket.Write(protocol.AppendFrame(protocol.AppendPreface(nil, protocol.PeerMagic), []byte(hello)))
	require.NoError(t, err)
	reply, err := io.ReadAll(socket)
	require.NoError(t, err, "the node must close the connection")
	require.Contains(t, string(reply), "a peer needs a node certificate")
}

func testAuditLog(t *testing.T, c *testCluster) {
	c.newIdentityCLI("worker").runFailingCommand(exitPermissionDenied, "namespace", "create", "us-audited")
	c.newIdentityCLI("owner").runCommand("namespace", "create", "us-audited")
	auditPath := filepath.Join(c.getNode(identityGateway).DataDirectory, "audit.log")
	waitUntil(t, func(t *assert.CollectT) {
		var events []string
		for line := range strings.Lines(string(readFile(t, auditPath))) {
			var record struct{ Event, Identity string }
			require.NoError(t, json.Unmarshal([]byte(line), &record))
			if strings.Contains(line, "us-audited") {
				events = append(events, record.Identity+" "+record.Event)
			}
		}
		require.Equal(t, []string{"worker denied", "owner prepared", "owner requested", "owner completed"}, events)
	})
}

func testIdentityLimits(t *testing.T, c *testCluster) {
	settings := c.issueIdentity("limited")
	connection := dialGateway(t, settings)
	request := &meridianv1.Request{Id: 1, Operation: meridianv1.Operation_OPERATION_WATCH, Namespace: usEast, Name: "limited"}
	require.Equal(t, meridianv1.Status_STATUS_OK, connection.sendRequest(request).Status)
	requireLimit := func(t require.TestingT, limit string) {
		request.Id++
		response := connection.sendRequest(request)
		require.Equal(t, meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, response.Status)
		require.Contains(t, response.Message, limit)
	}
	requireLimit(t, "max_watches")
	request.Operation = meridianv1.Operation_OPERATION_GET
	waitUntil(t, func(t *assert.CollectT) { requireLimit(t, "max_requests_per_second") })

	cli := commandRunner{t: t, environment: settings.FormatEnvironment()}
	require.Contains(t, cli.runFailingCommand(exitResourceExhausted, "get", "us-east/limited"), "max_connections")
}

// testAuthorityRotation follows the procedure of docs/operating/certificates.md.
func testAuthorityRotation(t *testing.T, c *testCluster) {
	cli, liveDirectory, newDirectory := c.newCLI(usEast), c.CertificateDirectory(), t.TempDir()
	oldIdentityCLI := c.newIdentityCLI("reader")
	oldWatchEnded, err := startHTTPWatch(t, c.copyCredentials("reader"), true)
	require.NoError(t, err)
	cli.runCommand("certs", "init", "--config", c.getNode(identityGateway).ConfigPath, "--cert-dir", newDirectory)
	cli.runCommand("certs", "client", "--cert-dir", newDirectory, devcluster.ClientIdentity)

	authorityPath, newAuthority := filepath.Join(liveDirectory, "ca.crt"), readFile(t, filepath.Join(newDirectory, "ca.crt"))
	require.NoError(t, os.WriteFile(authorityPath, append(readFile(t, authorityPath), newAuthority...), 0o600))
	for _, name := range append(c.Config().SelectNodes(func(*config.Node) bool { return true }), devcluster.ClientIdentity) {
		for _, getPath := range []func(directory, name string) string{pki.GetCertificatePath, pki.GetKeyPath} {
			require.NoError(t, os.Rename(getPath(newDirectory, name), getPath(liveDirectory, name)))
			oldIdentityCLI.getLock("us-east/rotation")
		}
	}
	require.NoError(t, os.WriteFile(authorityPath, newAuthority, 0o600))
	receiveValue(t, oldWatchEnded)
	cli.acquireAndRelease("us-east/rotation")
	require.Contains(t, oldIdentityCLI.runFailingCommand(exitUnavailable, "get", "us-east/rotation"), "certificate")

	// A restarted node needs new connections to the nodes that kept running.
	require.NoError(t, c.Terminate("us-east-voter"))
	c.recoverNodes("us-east-voter")
	c.requireWritableTiers("rotated")
}
