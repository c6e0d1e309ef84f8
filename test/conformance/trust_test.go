package conformance_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"math/big"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/test/conformance/command"
)

// trustCase has a gateway whose certificate is from "intermediate", which is from "root".
// "other" is an unrelated root, and "expired" an earlier certificate for the key of "intermediate".
// "copy" has the name and key of "root", and is from "other".
type trustCase struct {
	// caFile names the authorities of the client's CA file.
	caFile string
	// After the first connection, listed is revoked, and the gateway presents extra before "intermediate".
	listed, extra string
	// omitsIntermediate makes the gateway present only its own certificate.
	omitsIntermediate bool
	isAccepted        bool
}

func (c trustCase) checkOutcome(f *fixture) {
	directory := f.t.TempDir()
	root := issueCertificate(f.t, directory, "root", true, nil)
	intermediate := issueCertificate(f.t, directory, "intermediate", true, root)
	chain := issueCertificate(f.t, directory, "gateway", false, intermediate)
	chain.Certificate = chain.Certificate[:2]
	if c.omitsIntermediate {
		chain.Certificate = chain.Certificate[:1]
	}
	template := *intermediate.Leaf
	template.SerialNumber, template.NotAfter = big.NewInt(7), time.Now().Add(-time.Minute)
	expired, err := x509.CreateCertificate(rand.Reader, &template, root.Leaf, template.PublicKey, root.PrivateKey)
	require.NoError(f.t, err)
	other := issueCertificate(f.t, directory, "other", true, nil)
	template = *root.Leaf
	template.SerialNumber = big.NewInt(8)
	crossSigned, err := x509.CreateCertificate(rand.Reader, &template, other.Leaf, template.PublicKey, other.PrivateKey)
	require.NoError(f.t, err)
	require.NoError(f.t, os.WriteFile(pki.GetCertificatePath(directory, "copy"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: crossSigned}), 0o600))
	extras := map[string][]byte{"other": other.Leaf.Raw, "expired": expired}
	issueCertificate(f.t, directory, "worker", false, root)
	var authorities strings.Builder
	for name := range strings.FieldsSeq(c.caFile) {
		authorities.WriteString(f.readFile(pki.GetCertificatePath(directory, name)))
	}
	require.NoError(f.t, os.WriteFile(pki.GetCertificatePath(directory, pki.AuthorityName), []byte(authorities.String()), 0o600))

	var presented atomic.Pointer[tls.Certificate]
	presented.Store(chain)
	closeSockets := f.connectToTLSGateway(directory, &presented)
	if c.extra != "" {
		certificates := slices.Insert(slices.Clone(chain.Certificate), 1, extras[c.extra])
		presented.Store(&tls.Certificate{Certificate: certificates, PrivateKey: chain.PrivateKey})
	}
	if c.listed != "" {
		serial := "8"
		if c.listed != "copy" {
			serial, err = pki.ReadSerial(directory, c.listed)
			require.NoError(f.t, err)
		}
		line := strings.Replace(serial, "/", " # issuer-hash=", 1)
		require.NoError(f.t, os.WriteFile(pki.GetRevocationPath(directory), []byte(line), 0o600))
	}
	closeSockets()
	if read := f.sendQuery(command.Get, f.path); c.isAccepted {
		read.requireSuccess()
	} else {
		read.requireError("UNAVAILABLE")
	}
}

// connectToTLSGateway connects the client, as "worker" of directory, to a gateway that answers only reads.
func (f *fixture) connectToTLSGateway(directory string, presented *atomic.Pointer[tls.Certificate]) (closeSockets func()) {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{
		GetCertificate:         func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return presented.Load(), nil },
		SessionTicketsDisabled: true, MinVersion: tls.VersionTLS13,
	})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { listener.Close() })
	gateway := newScriptedGateways(listener)
	settings := devcluster.ClientSettings{
		Endpoints: gateway.addresses, CAFile: pki.GetCertificatePath(directory, pki.AuthorityName),
		CertFile: pki.GetCertificatePath(directory, "worker"), KeyFile: pki.GetKeyPath(directory, "worker"),
	}
	f.driver = startDriver(f.t, f.driverArguments, settings.FormatEnvironment())
	var sockets sync.Map
	go func() {
		for request := range gateway.requests {
			if sockets.Store(request.socket, true); request.Operation == meridianv1.Operation_OPERATION_GET {
				writeFrame(request.socket, protocol.AppendItem(nil, &meridianv1.Response{Id: request.Id, State: &meridianv1.LockState{}}))
			}
		}
	}()
	f.completeRoundTrip()
	return func() {
		for socket := range sockets.Range {
			socket.(net.Conn).Close()
		}
	}
}

// A load balancer keeps choosing a gateway with an invalid certificate, for long enough to end a watch.
func checkElectorOutlastsInvalidGateway(f *fixture) {
	b := f.startBalancer(1)
	connection := b.relayUntilDone(f.sendQuery(command.Get, f.path), nil)
	elector := f.sendCommand(command.Command{
		Operation: command.StartElector, Paths: []string{f.path, "first"}, Text: "member", DurationMs: longTTL.Milliseconds(),
	}).requireSuccess()
	elector.callMethod(command.ReadTerm).requireSuccess()
	watch := f.sendQuery(command.Watch, f.otherPath).requireSuccess()

	b.switchAuthority()
	connection.client.Close()
	for watch.callMethod(command.ReadWatch).waitForResult().Error == "" {
		continue
	}
	b.relaysAll.Store(true)
	b.otherCluster.Store(nil)
	elector.callMethod(command.SetElections, "first", "second").requireSuccess()
	require.Equal(f.t, "second", elector.callMethod(command.ReadTerm).requireSuccess().result.Text)
	f.killProcess() // A close would wait for the work of both terms.
}
