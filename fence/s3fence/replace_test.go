package s3fence_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/s3fence"
)

// sendTwice acts as a proxy that loses the first response, calls pause, and repeats the request.
func (f fixture) sendTwice(request *http.Request, pause func()) (*http.Response, error) {
	body, err := io.ReadAll(request.Body)
	require.NoError(f, err)
	sendCopy := func() (*http.Response, error) {
		copied := request.Clone(request.Context())
		copied.Body = io.NopCloser(bytes.NewReader(body))
		return http.DefaultClient.Do(copied)
	}
	response, err := sendCopy()
	require.NoError(f, err)
	require.NoError(f, response.Body.Close())
	pause()
	return sendCopy()
}

// Another permit makes some updates before the repetition.
func checkRepeatedWrite(f fixture) {
	other, expectedCount := f.createManifest(nil), 0
	for _, otherCount := range []int{0, 127, 128} {
		pause := sync.OnceFunc(func() {
			for range otherCount {
				require.NoError(f, other.Update(f.Context(), fence.Claim{Token: 2, Permits: 2, Slot: 1}, incrementCount))
			}
		})
		var first sync.Once
		err := f.createManifest(func(request *http.Request) (*http.Response, error) {
			send := http.DefaultClient.Do
			first.Do(func() { send = func(*http.Request) (*http.Response, error) { return f.sendTwice(request, pause) } })
			return send(request)
		}).Update(f.Context(), fence.Claim{Token: 1, Permits: 2}, incrementCount)
		expectedCount += 1 + otherCount
		f.requireContent(strconv.Itoa(expectedCount))
		if otherCount < 128 {
			require.NoError(f, err)
		} else {
			require.ErrorContains(f, err, "may have taken effect")
		}
	}
}

func checkReplacedManifest(f fixture) {
	const previousFormat = `{"format":1,"lock":"ns/lock","revision":"1","marks":{"newest":{"token":"2"}},"content":7}`
	_, err := f.store.PutObject(f.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: &f.location.Key, Body: strings.NewReader(previousFormat)})
	require.NoError(f, err)
	for _, expected := range []string{"8", "1"} {
		manifest := f.createManifest(nil)
		require.NoError(f, manifest.Update(f.Context(), fence.Claim{Token: 2}, incrementCount))
		f.requireContent(expected)
		_, err := f.store.DeleteObject(f.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: &f.location.Key})
		require.NoError(f, err)
		f.createManifest(nil)
		require.ErrorContains(f, manifest.Update(f.Context(), fence.Claim{Token: 1}, incrementCount), "created again")
		f.requireContent("null")
	}
}

// Every other write takes effect, and is answered with status 503.
func checkProbeRetries(f fixture) {
	f.createManifest(nil)
	writeCount := 0
	store := newStore(f.endpointURL, func(request *http.Request) (*http.Response, error) {
		response, err := http.DefaultClient.Do(request)
		if err == nil && request.Method == http.MethodPut {
			if writeCount++; writeCount%2 == 1 {
				err = response.Body.Close()
				response.StatusCode, response.Body, response.ContentLength = http.StatusServiceUnavailable, http.NoBody, 0
			}
		}
		return response, err
	})
	_, err := s3fence.Open(f.Context(), s3.New(store.Options(), func(options *s3.Options) {
		options.Retryer = retry.AddWithMaxBackoffDelay(options.Retryer, time.Millisecond)
	}), f.location)
	require.NoError(f, err)
}

// The near holder updates the manifest many times during each write of the distant one.
func checkDistantHolder(f fixture) {
	const delay = 300 * time.Millisecond
	near := f.createManifest(nil)
	distant := f.createManifest(func(request *http.Request) (*http.Response, error) {
		time.Sleep(delay)
		return http.DefaultClient.Do(request)
	})
	ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
	defer cancel()
	var nearHolder errgroup.Group
	nearHolder.Go(func() (err error) {
		for err == nil {
			err = near.Update(ctx, fence.Claim{Token: 1, Permits: 2}, incrementCount)
			time.Sleep(delay / 30)
		}
		return err
	})
	require.NoError(f, distant.Update(ctx, fence.Claim{Token: 2, Permits: 2, Slot: 1}, incrementCount))
	_, err := distant.Advance(ctx, fence.Claim{Token: 3})
	require.NoError(f, err)
	require.ErrorIs(f, nearHolder.Wait(), fence.ErrStaleToken)
}
