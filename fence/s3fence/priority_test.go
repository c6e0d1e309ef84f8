package s3fence_test

import (
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/s3fence"
)

// The requester has exited. A call that pauses reads the manifest again afterwards.
func checkServedRequest(f fixture) {
	f.createManifest(nil)
	const request = `{"write_id":"exited","conflict_count":3,"attempt_duration":500000000}`
	_, err := f.store.PutObject(f.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: new(f.location.Key + ".priority"), Body: strings.NewReader(request)})
	require.NoError(f, err)
	var readCount atomic.Int64
	store := newStore(f.endpointURL, func(request *http.Request) (*http.Response, error) {
		if request.Method == http.MethodGet && strings.HasSuffix(request.URL.Path, f.location.Key) {
			readCount.Add(1)
		}
		return http.DefaultClient.Do(request)
	})
	for index, expectedReadCount := range []int64{2, 1, 1} {
		manifest, err := s3fence.Open(f.Context(), store, f.location)
		require.NoError(f, err)
		readCount.Store(0)
		_, err = manifest.Advance(f.Context(), fence.Claim{Token: int64(index + 1)})
		require.NoError(f, err)
		require.Equal(f, expectedReadCount, readCount.Load(), "holder %d", index)
	}
}
