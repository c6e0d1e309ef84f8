package s3fence

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// ErrConditionsIgnored reports a store that accepted a write whose condition was false. It cannot be fenced.
var ErrConditionsIgnored = errors.New("the store does not enforce conditional writes")

// probeConditions tests both kinds of condition on a temporary object whose key starts with that of manifest.
func probeConditions(ctx context.Context, manifest object) (err error) {
	probe := manifest
	probe.key += ".probe-" + rand.Text()
	etag, err := writeProbe(ctx, probe, absentETag, "0")
	if err != nil {
		return err
	}
	defer func() {
		if _, deleteErr := probe.store.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &probe.bucket, Key: &probe.key}); deleteErr != nil {
			err = errors.Join(err, fmt.Errorf("delete %s: %w", probe, deleteErr))
		}
	}()
	if _, err := writeProbe(ctx, probe, etag, "1"); err != nil {
		return err
	}
	for header, falseCondition := range map[string]string{"If-None-Match": absentETag, "If-Match": etag} {
		if _, err := probe.writeIf(ctx, falseCondition, []byte("2")); err == nil {
			return fmt.Errorf("%w: it has overwritten %s despite %s", ErrConditionsIgnored, probe, header)
		} else if !errors.Is(err, errConflict) {
			return fmt.Errorf("test conditional writes: %w", err)
		}
	}
	return nil
}

// writeProbe makes a write whose condition is true, and returns the new ETag. A repetition of that write reports a conflict.
func writeProbe(ctx context.Context, probe object, etag, text string) (string, error) {
	etag, err := probe.writeIf(ctx, etag, []byte(text))
	if errors.Is(err, errConflict) {
		var data []byte
		if data, etag, err = probe.readData(ctx); err == nil && string(data) != text {
			err = fmt.Errorf("the store has rejected a true condition on %s", probe)
		}
	}
	if err != nil {
		return "", fmt.Errorf("test conditional writes: %w", err)
	}
	return etag, nil
}
