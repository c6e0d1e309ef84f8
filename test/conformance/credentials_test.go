package conformance_test

import (
	"os"
	"path/filepath"
	"syscall"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/test/conformance/command"
)

// connectWithCopiedFiles gives the client one gateway, and a certificate directory that no server reads.
func (f *fixture) connectWithCopiedFiles(variables ...string) (directory string, settings devcluster.ClientSettings) {
	directory, settings = f.startDriverWithCopiedFiles(f.proxies[0].Endpoints, variables...)
	f.completeRoundTrip()
	return directory, settings
}

func (f *fixture) startDriverWithCopiedFiles(endpoints []string, variables ...string) (directory string, settings devcluster.ClientSettings) {
	settings, err := f.cluster.GetClientSettings(region)
	require.NoError(f.t, err)
	directory, settings.Endpoints = f.t.TempDir(), endpoints
	require.NoError(f.t, os.CopyFS(directory, os.DirFS(f.cluster.CertificateDirectory())))
	for _, path := range []*string{&settings.CAFile, &settings.CertFile, &settings.KeyFile} {
		*path = filepath.Join(directory, filepath.Base(*path))
	}
	f.driver = startDriver(f.t, f.driverArguments, append(settings.FormatEnvironment(), variables...))
	return directory, settings
}

func (f *fixture) revokeGateway(directory string) {
	serial, err := pki.ReadSerial(directory, region+"-1")
	require.NoError(f.t, err)
	require.NoError(f.t, pki.RevokeCertificate(directory, serial, ""))
	f.dropConnections()
}

// The variable turns off the verification of Node's other TLS connections.
func checkRevokedGatewayIsRejected(f *fixture) {
	directory, _ := f.connectWithCopiedFiles("NODE_TLS_REJECT_UNAUTHORIZED=0")
	f.revokeGateway(directory)
	f.sendQuery(command.Get, f.path).requireError("UNAVAILABLE")
}

func checkRevocationOutlastsItsFile(f *fixture) {
	directory, _ := f.connectWithCopiedFiles()
	f.revokeGateway(directory)
	f.sendQuery(command.Get, f.path).requireError("UNAVAILABLE")
	require.NoError(f.t, os.Remove(pki.GetRevocationPath(directory)))
	for range 3 { // Each failure takes another pass over the addresses.
		f.sendQuery(command.Get, f.path).requireError("UNAVAILABLE")
	}
}

func checkRevokedGatewayEndsWaits(f *fixture) {
	directory, _ := f.connectWithCopiedFiles()
	_, acquisition := f.queueBehindCompetitor(f.createSession(longTTL, ""))
	f.revokeGateway(directory)
	acquisition.requireError("UNAVAILABLE")
	f.killProcess() // Its CLOSE_SESSION could not be sent.
}

func checkPartialRotationKeepsCredentials(f *fixture) {
	directory, settings := f.connectWithCopiedFiles()
	require.NoError(f.t, os.WriteFile(pki.GetRevocationPath(directory), nil, 0o600))
	otherKey, err := os.ReadFile(pki.GetKeyPath(directory, region+"-1"))
	require.NoError(f.t, err)
	for path, content := range map[string][]byte{
		settings.KeyFile: otherKey, settings.CertFile: nil, settings.CAFile: nil, pki.GetRevocationPath(directory): []byte("malformed"),
	} {
		original, err := os.ReadFile(path)
		require.NoError(f.t, err)
		require.NoError(f.t, os.WriteFile(path, content, 0o600))
		f.dropConnections()
		f.completeRoundTrip()
		require.NoError(f.t, os.WriteFile(path, original, 0o600))
	}
}

// A concatenation of files can have a byte order mark before any block or line.
func checkByteOrderMarksAreIgnored(f *fixture) {
	const mark = "\uFEFF"
	directory, settings := f.connectWithCopiedFiles()
	f.prependToFile(settings.CAFile, f.createOtherAuthority()+"\n"+mark)
	for _, path := range []string{settings.CAFile, settings.CertFile, settings.KeyFile} {
		f.prependToFile(path, mark)
	}
	f.driver = startDriver(f.t, f.driverArguments, settings.FormatEnvironment())
	f.completeRoundTrip()

	serial, err := pki.ReadSerial(directory, region+"-1")
	require.NoError(f.t, err)
	require.NoError(f.t, os.WriteFile(pki.GetRevocationPath(directory), []byte(mark+"01\r\n"+mark+serial+"\r\n"), 0o600))
	f.dropConnections()
	f.sendQuery(command.Get, f.path).requireError("UNAVAILABLE")
}

func checkOneFileHasCertificateAndKey(f *fixture) {
	_, settings := f.connectWithCopiedFiles()
	f.prependToFile(settings.CertFile, f.readFile(settings.KeyFile))
	settings.KeyFile = settings.CertFile
	f.driver = startDriver(f.t, f.driverArguments, settings.FormatEnvironment())
	f.completeRoundTrip()
}

// A PEM decoder skips a block whose first line is damaged, after which only the other authority would be trusted.
func checkDamagedAuthorityKeepsCredentials(f *fixture) {
	_, settings := f.connectWithCopiedFiles()
	authority, other := f.readFile(settings.CAFile), f.createOtherAuthority()
	for _, damaged := range []string{" " + authority, authority[1:], authority[:40] + "?" + authority[41:]} {
		require.NoError(f.t, os.WriteFile(settings.CAFile, []byte(other+damaged+"\n"+other), 0o600))
		f.dropConnections()
		f.completeRoundTrip()
	}
}

func (f *fixture) createOtherAuthority() (certificate string) {
	directory := f.t.TempDir()
	issueCertificate(f.t, directory, "other", true, nil)
	return f.readFile(pki.GetCertificatePath(directory, "other"))
}

func (f *fixture) readFile(path string) string {
	content, err := os.ReadFile(path)
	require.NoError(f.t, err)
	return string(content)
}

func (f *fixture) prependToFile(path, prefix string) {
	require.NoError(f.t, os.WriteFile(path, []byte(prefix+f.readFile(path)), 0o600))
}

// Opening a FIFO without a writer blocks, as a read from a stalled file system does.
func checkStalledFileBlocksNoReconnection(f *fixture) {
	_, settings := f.connectWithCopiedFiles()
	require.NoError(f.t, os.Remove(settings.CAFile))
	require.NoError(f.t, syscall.Mkfifo(settings.CAFile, 0o600))
	f.dropConnections()
	f.sendQuery(command.Get, f.path).requireSuccess()
	f.killProcess() // The blocked read can delay its exit.
}
