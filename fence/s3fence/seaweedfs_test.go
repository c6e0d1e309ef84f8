package s3fence_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
	"github.com/cinderholt/meridian/internal/testutil/skiptest"
)

const bucket, region, accessKey, secretKey = "fences", "us-east-1", "holder", "test-secret"

// startSeaweedFS returns the URL of an S3 server on the loopback interface, which has bucket and stops when t ends.
func startSeaweedFS(t testing.TB) string {
	program, err := exec.LookPath("weed")
	if err != nil {
		skiptest.SkipUnlessCI(t, "SeaweedFS is not installed: %v", err)
	}
	directory := t.TempDir()
	identities := filepath.Join(directory, "s3.json")
	require.NoError(t, os.WriteFile(identities, fmt.Appendf(nil,
		`{"identities":[{"name":"holder","credentials":[{"accessKey":%q,"secretKey":%q}],"actions":["Admin","Read","Write"]}]}`, accessKey, secretKey), 0o600))
	flags := []string{
		"server", "-dir=" + directory, "-ip=127.0.0.1", "-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=64",
		"-volume.max=16", "-volume.minFreeSpace=0", "-s3", "-s3.config=" + identities, "-s3.port.iceberg=0",
		"-filer.localSocket=filer.socket", "-s3.localSocket=s3.socket",
	}
	var ports devcluster.PortAllocator
	t.Cleanup(ports.ReleaseBlocks)
	s3Port := allocatePort(t, &ports)
	flags = append(flags, "-s3.port="+s3Port)
	for _, component := range []string{"s3", "master", "volume", "filer"} {
		grpcPort := allocatePort(t, &ports)
		flags = append(flags, "-"+component+".port.grpc="+grpcPort)
		if component != "s3" {
			flags = append(flags, "-"+component+".port="+allocatePort(t, &ports))
		}
		t.Cleanup(func() { _ = os.Remove("/tmp/seaweedfs-" + component + "-grpc-" + grpcPort + ".sock") }) // No flag moves this socket.
	}
	var output strings.Builder
	server := exec.CommandContext(t.Context(), program, flags...)
	// One volume is enough, and the creation of more would outlast the wait below.
	server.Env = []string{"HOME=" + directory, "TMPDIR=" + directory, "WEED_MASTER_VOLUME_GROWTH_COPY_1=1"}
	server.Dir, server.Stderr = directory, &output
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		_ = server.Wait() // The end of t has killed it.
		if t.Failed() {
			t.Log(output.String()[max(0, output.Len()-4000):])
		}
	})

	endpointURL := "http://127.0.0.1:" + s3Port
	store := newStore(endpointURL, http.DefaultClient.Do)
	withoutRetries := func(options *s3.Options) { options.Retryer = aws.NopRetryer{} }
	// After the first write, a new master delays or fails all others until it is 15 s old.
	writeCount := 0
	polltest.WaitUntil(t, 2*time.Minute, func() bool {
		_, _ = store.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new(bucket)}, withoutRetries) // The write shows the result.
		_, err := store.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: new("ready"), Body: strings.NewReader("text")}, withoutRetries)
		if err == nil {
			writeCount++
		}
		return writeCount == 3
	})
	return endpointURL
}

func allocatePort(t testing.TB, allocator *devcluster.PortAllocator) string {
	address, err := allocator.AllocateAddress(t.Context())
	require.NoError(t, err)
	_, port, err := net.SplitHostPort(address)
	require.NoError(t, err)
	return port
}

type requestSender func(*http.Request) (*http.Response, error)

func (send requestSender) Do(request *http.Request) (*http.Response, error) { return send(request) }

// newStore returns a client that knows only endpointURL and the test's credentials. It reads no configuration and no instance metadata.
func newStore(endpointURL string, send requestSender) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: &endpointURL, Region: region, UsePathStyle: true, HTTPClient: send,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: accessKey, SecretAccessKey: secretKey}, nil
		}),
	})
}
