package s3fence

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const (
	// priorityKeySuffix follows the manifest's key in that of its priorityRequest.
	priorityKeySuffix = ".priority"
	// starvedConflictCount is the number of conflicts after which a call requests priority.
	starvedConflictCount = 3
	// maxPause bounds the delay that one request causes.
	maxPause = 5 * time.Second
)

// priorityRequest asks faster writers to pause. A write succeeds only if no other falls between its read and itself,
// so a busy writer near the store would otherwise starve a distant one. Safety does not depend on these requests.
type priorityRequest struct {
	WriteID       string `json:"write_id"`
	ConflictCount int    `json:"conflict_count"`
	// AttemptDuration is the time that the requester needs to read, change and write the manifest.
	AttemptDuration time.Duration `json:"attempt_duration"`
}

// priorityObject stores the latest priorityRequest of a manifest.
type priorityObject struct {
	object object

	mutex sync.Mutex
	// Each request causes one pause, so that a requester that has exited blocks nobody.
	lastRequest priorityRequest
	pauseEnd    time.Time
}

// readRequest returns the zero request if there is none, or if it cannot be read.
func (p *priorityObject) readRequest(ctx context.Context) (request priorityRequest) {
	data, _, err := p.object.readData(ctx)
	if err != nil || json.Unmarshal(data, &request) != nil {
		return priorityRequest{}
	}
	return request
}

func (p *priorityObject) writeRequest(ctx context.Context, request priorityRequest) error {
	data, err := json.Marshal(request)
	if err == nil {
		_, err = p.object.store.PutObject(ctx, &s3.PutObjectInput{Bucket: &p.object.bucket, Key: &p.object.key, Body: bytes.NewReader(data)})
	}
	if err != nil {
		return fmt.Errorf("request priority in %s: %w", p.object, err)
	}
	return nil
}

// getPause returns how long the call own must pause for other, which is the stored request. It is 0 or negative for none.
func (p *priorityObject) getPause(own, other priorityRequest, stored document) time.Duration {
	if other == stored.ServedRequest || other.WriteID == own.WriteID ||
		other.AttemptDuration <= own.AttemptDuration || slices.Contains(stored.RecentWriteIDs, other.WriteID) {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if other != p.lastRequest {
		p.lastRequest, p.pauseEnd = other, time.Now().Add(2*min(other.AttemptDuration, maxPause/2))
	}
	return time.Until(p.pauseEnd)
}
