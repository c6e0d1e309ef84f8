package s3fence_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/s3fence"
	"github.com/cinderholt/meridian/internal/testutil/fencetest"
)

type fixture struct {
	*testing.T
	endpointURL string
	store       *s3.Client
	location    s3fence.Location
}

// TestManifest shares one server, which takes seconds to start.
func TestManifest(t *testing.T) {
	t.Parallel()
	endpointURL := startSeaweedFS(t)
	for name, test := range map[string]func(fixture){
		"FollowsTheRuleInEveryMode":            checkRule,
		"ConcurrentPermitsLoseNoUpdate":        checkConcurrentUpdates,
		"LostResponseAppliesTheChangeOnce":     checkLostResponse,
		"AdvanceExcludesAWriteThatWasInFlight": checkDelayedWrite,
		"StoreThatIgnoresConditionsIsRejected": checkProbe,
		"RepeatedWriteAppliesTheChangeOnce":    checkRepeatedWrite,
		"ReplacedManifestAdmitsNoOpenHolder":   checkReplacedManifest,
		"OpenOutlastsOneFailureOfEachRequest":  checkProbeRetries,
		"DistantHolderIsNotStarved":            checkDistantHolder,
		"PriorityRequestCausesOnePause":        checkServedRequest,
		"BadInputChangesNothing":               checkBadInput,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(fixture{t, endpointURL, newStore(endpointURL, http.DefaultClient.Do), s3fence.Location{Bucket: bucket, Key: name + "/manifest", Lock: "ns/lock"}})
		})
	}
}

// createManifest returns a manifest whose writes go through sendWrite, unless that is nil.
func (f fixture) createManifest(sendWrite requestSender) *s3fence.Manifest {
	var isCreated atomic.Bool
	manifest, err := s3fence.Create(f.Context(), newStore(f.endpointURL, func(request *http.Request) (*http.Response, error) {
		if sendWrite != nil && isCreated.Load() && request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, f.location.Key) {
			return sendWrite(request)
		}
		return http.DefaultClient.Do(request)
	}), f.location)
	require.NoError(f, err)
	isCreated.Store(true)
	return manifest
}

func (f fixture) requireContent(expected string) {
	content, err := s3fence.Read(f.Context(), f.store, f.location)
	require.NoError(f, err)
	require.JSONEq(f, expected, string(content))
}

func incrementCount(current json.RawMessage) (json.RawMessage, error) {
	var count int
	err := json.Unmarshal(current, &count)
	return json.RawMessage(strconv.Itoa(count + 1)), err
}

func checkRule(f fixture) {
	manifests := map[string]*s3fence.Manifest{}
	fencetest.CheckHistories(f.T, 12, func(lock string, claim fence.Claim) error {
		if manifests[lock] == nil {
			f.location.Key, f.location.Lock = lock, lock
			manifests[lock] = f.createManifest(nil)
		}
		_, err := manifests[lock].Advance(f.Context(), claim)
		return err
	})
}

func checkConcurrentUpdates(f fixture) {
	const permitCount, updateCount = 3, 8
	manifest := f.createManifest(nil)
	var holders errgroup.Group
	for slot := range permitCount {
		holders.Go(func() (err error) {
			for range updateCount {
				err = errors.Join(err, manifest.Update(f.Context(), fence.Claim{Token: int64(slot) + 1, Permits: permitCount, Slot: slot}, incrementCount))
			}
			return err
		})
	}
	require.NoError(f, holders.Wait())
	f.requireContent(strconv.Itoa(permitCount * updateCount))
}

func checkLostResponse(f fixture) {
	isLost := false
	manifest := f.createManifest(func(request *http.Request) (*http.Response, error) {
		response, err := http.DefaultClient.Do(request)
		if err != nil || isLost {
			return response, err
		}
		isLost = true
		return nil, errors.Join(errors.New("connection reset by peer"), response.Body.Close())
	})
	require.NoError(f, manifest.Update(f.Context(), fence.Claim{Token: 1}, incrementCount))
	require.True(f, isLost)
	f.requireContent("1")
}

// The holder's write fails with a timeout, but reaches the store after its next Advance.
func checkDelayedWrite(f fixture) {
	direct, claim := f.createManifest(nil), fence.Claim{Token: 1}
	for range 2 { // After that, the same claim leaves the marks unchanged.
		_, err := direct.Advance(f.Context(), claim)
		require.NoError(f, err)
	}
	var delayed *http.Request
	require.Error(f, f.createManifest(func(request *http.Request) (*http.Response, error) {
		body, err := io.ReadAll(request.Body)
		delayed = request.Clone(f.Context())
		delayed.Body = io.NopCloser(strings.NewReader(string(body)))
		return nil, errors.Join(errors.New("timeout"), err)
	}).Update(f.Context(), claim, incrementCount))

	_, err := direct.Advance(f.Context(), claim)
	require.NoError(f, err)
	response, err := http.DefaultClient.Do(delayed)
	require.NoError(f, err)
	require.NoError(f, response.Body.Close())
	require.Equal(f, http.StatusPreconditionFailed, response.StatusCode)
	f.requireContent("null")
}

func checkProbe(f fixture) {
	f.createManifest(nil)
	for _, header := range []string{"If-Match", "If-None-Match"} {
		_, err := s3fence.Open(f.Context(), newStore(f.endpointURL, func(request *http.Request) (*http.Response, error) {
			response, err := http.DefaultClient.Do(request)
			if err == nil && request.Header.Get(header) != "" {
				err = response.Body.Close()
				response.StatusCode, response.Body, response.ContentLength = http.StatusOK, http.NoBody, 0
			}
			return response, err
		}), f.location)
		require.ErrorIs(f, err, s3fence.ErrConditionsIgnored, header)
	}
	listing, err := f.store.ListObjectsV2(f.Context(), &s3.ListObjectsV2Input{Bucket: new(bucket), Prefix: &f.location.Key})
	require.NoError(f, err)
	require.Len(f, listing.Contents, 1, "a temporary object remains")
}

func checkBadInput(f fixture) {
	ctx, claim := f.Context(), fence.Claim{Token: 2}
	_, err := s3fence.Open(ctx, f.store, f.location)
	require.ErrorContains(f, err, "NoSuchKey")
	manifest := f.createManifest(nil)
	require.NoError(f, manifest.Update(ctx, claim, incrementCount))

	require.ErrorIs(f, f.createManifest(nil).Update(ctx, fence.Claim{Token: 1}, incrementCount), fence.ErrStaleToken, "Create must keep the marks")
	for _, invalid := range append([]fence.Claim{{Token: 3, Shared: true}}, fencetest.InvalidClaims...) {
		require.ErrorIs(f, manifest.Update(ctx, invalid, incrementCount), fence.ErrInvalidArgument, invalid)
	}
	require.ErrorIs(f, manifest.Update(ctx, claim, func(json.RawMessage) (json.RawMessage, error) { return []byte("{"), nil }), fence.ErrInvalidArgument)
	require.ErrorIs(f, manifest.Update(ctx, claim, func(json.RawMessage) (json.RawMessage, error) { return []byte("9"), io.EOF }), io.EOF)
	for _, lock := range []string{"ns/other", ""} {
		_, err = s3fence.Create(ctx, f.store, s3fence.Location{Bucket: bucket, Key: f.location.Key, Lock: lock})
		require.ErrorIs(f, err, fence.ErrInvalidArgument)
	}
	f.requireContent("1")

	for _, text := range []string{"text", "{}"} {
		_, err = f.store.PutObject(ctx, &s3.PutObjectInput{Bucket: new(bucket), Key: &f.location.Key, Body: strings.NewReader(text)})
		require.NoError(f, err)
		require.ErrorContains(f, manifest.Update(ctx, claim, incrementCount), "is not a manifest")
	}
	_, err = f.store.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new(bucket), Key: &f.location.Key})
	require.NoError(f, err)
	require.ErrorContains(f, manifest.Update(ctx, claim, incrementCount), "NoSuchKey")
}

// BenchmarkUpdate times an update of the manifest, and a write of the same size without a fence.
func BenchmarkUpdate(b *testing.B) {
	ctx, store := b.Context(), newStore(startSeaweedFS(b), http.DefaultClient.Do)
	for _, size := range []int{100, 1 << 20} {
		content := json.RawMessage(strconv.Quote(strings.Repeat("a", size)))
		manifest, err := s3fence.Create(ctx, store, s3fence.Location{Bucket: bucket, Key: fmt.Sprint("manifest-", size), Lock: "ns/lock"})
		require.NoError(b, err)
		b.Run(fmt.Sprint("fenced,bytes=", size), func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, manifest.Update(ctx, fence.Claim{Token: 1}, func(json.RawMessage) (json.RawMessage, error) { return content, nil }))
			}
		})
		b.Run(fmt.Sprint("unfenced,bytes=", size), func(b *testing.B) {
			for b.Loop() {
				_, err := store.PutObject(ctx, &s3.PutObjectInput{Bucket: new(bucket), Key: new("unfenced"), Body: strings.NewReader(string(content))})
				require.NoError(b, err)
			}
		})
	}
}
