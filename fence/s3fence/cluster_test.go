package s3fence_test

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/s3fence"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/testutil/clustertest"
	"github.com/cinderholt/meridian/internal/testutil/holdertest"
	"github.com/cinderholt/meridian/internal/testutil/skiptest"
)

// The holder pauses between its read of the manifest and its write.
func TestManifestRejectsAHolderThatIsCutOff(t *testing.T) {
	t.Parallel()
	binary := os.Getenv("MERIDIAN_BINARY")
	if binary == "" {
		skiptest.SkipUnlessCI(t, "MERIDIAN_BINARY is not set; run make test-s3fence")
	}
	const clusterRegion = "us-east"
	endpointURL := startSeaweedFS(t)
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{Binary: binary, DataDirectory: clustertest.CreateDataDirectory(t), Regions: []string{clusterRegion}})
	require.NoError(t, err)
	t.Cleanup(cluster.Stop)
	config, err := cluster.GetClientConfig(clusterRegion)
	require.NoError(t, err)

	store := newStore(endpointURL, http.DefaultClient.Do)
	holdertest.CheckFence(t, config, clusterRegion+"/", func(t *testing.T, lock string, isFenced bool) holdertest.Resource {
		if !isFenced {
			return newUnfencedObject(t.Context(), store, lock)
		}
		manifest, err := s3fence.Create(t.Context(), store, s3fence.Location{Bucket: bucket, Key: lock, Lock: lock})
		require.NoError(t, err)
		return holdertest.Resource{
			Read: func(claim fence.Claim) (entries []string, err error) {
				content, err := manifest.Advance(t.Context(), claim)
				if err == nil {
					err = json.Unmarshal(content, &entries)
				}
				return entries, err
			},
			Append: func(claim fence.Claim, entry string, pause func()) error {
				return manifest.Update(t.Context(), claim, func(current json.RawMessage) (json.RawMessage, error) {
					var entries []string
					if err := json.Unmarshal(current, &entries); err != nil {
						return nil, err
					}
					pause()
					return json.Marshal(append(entries, entry))
				})
			},
		}
	})

	settings, err := cluster.GetClientSettings(clusterRegion)
	require.NoError(t, err)
	var output []byte
	for _, command := range []string{"create", "publish"} {
		example := exec.CommandContext(t.Context(), "go", "run", "./example", command, endpointURL, bucket)
		example.Env = append(append(os.Environ(), settings.FormatEnvironment()...),
			"AWS_REGION="+region, "AWS_ACCESS_KEY_ID="+accessKey, "AWS_SECRET_ACCESS_KEY="+secretKey, "AWS_EC2_METADATA_DISABLED=true")
		output, err = example.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	require.Contains(t, string(output), "successor: accepted\nfirst holder, late: stale fencing token")
}

// newUnfencedObject overwrites one object without a condition.
func newUnfencedObject(ctx context.Context, store *s3.Client, key string) holdertest.Resource {
	readEntries := func(fence.Claim) ([]string, error) {
		output, err := store.GetObject(ctx, &s3.GetObjectInput{Bucket: new(bucket), Key: &key})
		if err != nil {
			return nil, nil //nolint:nilerr // The object is missing before the first write. The test fails if it is missing later.
		}
		defer output.Body.Close()
		text, err := io.ReadAll(output.Body)
		return strings.Fields(string(text)), err
	}
	return holdertest.Resource{
		Read: readEntries,
		Append: func(claim fence.Claim, entry string, pause func()) error {
			entries, err := readEntries(claim)
			if pause(); err == nil {
				_, err = store.PutObject(ctx, &s3.PutObjectInput{Bucket: new(bucket), Key: &key, Body: strings.NewReader(strings.Join(append(entries, entry), " "))})
			}
			return err
		},
	}
}
