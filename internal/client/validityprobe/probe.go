// Package validityprobe measures for how long the grants of a namespace are valid, which its policy and limits may make less than the TTL.
package validityprobe

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/cinderholt/meridian/client"
)

// maxProbeCount keeps one slow response from rejecting a stop timeout that fits.
const maxProbeCount = 3

// MeasureValidity locks unused names in namespace, and returns the longest validity. It stops at one of at least sufficientValidity.
func MeasureValidity(ctx context.Context, session *client.Session, namespace string, sufficientValidity time.Duration) (validity time.Duration, err error) {
	for i := 0; i < maxProbeCount && validity < sufficientValidity; i++ {
		grant, err := session.TryAcquire(ctx, namespace+"/validity-probe/"+rand.Text())
		if err != nil {
			return 0, err
		}
		validity = max(validity, grant.Remaining())
		grant.ReleaseAsync(nil)
	}
	return validity, nil
}
