package client

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// A gateway first names an address, and 2 s later tells a client that has stayed to search.
func TestUnusableRedirectAddressDoesNotPreventTheSearch(t *testing.T) {
	for name, isFrozen := range map[string]bool{"unresponsive": true, "other region": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			named := startMockGateway(t, nil)
			named.isFrozen.Store(isFrozen)
			var connectionCount atomic.Int32
			listed := startMockGateway(t, func(request *meridianv1.Request, _ *meridianv1.Response) {
				if request.Operation == meridianv1.Operation_OPERATION_DESCRIBE_HOST {
					connectionCount.Add(1)
				}
			})
			client := connectClient(t, listed)
			listed.sendRedirect(named.getAddress())
			_, err := client.ListCapabilities(t.Context())
			require.NoError(t, err)
			time.Sleep(3 * time.Second)
			listed.sendRedirect("")
			require.Eventually(t, func() bool { return connectionCount.Load() >= 2 }, 10*time.Second, 10*time.Millisecond)
		})
	}
}
