package transport

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

// A starting node admits clients once each peer's list has been reported.
func TestHandshakeWithoutRevocationsAdmitsNoClient(t *testing.T) {
	var failure error
	local := &Transport{credentials: &pki.Credentials{}, reportRevocations: func(peer string, ids []string) {
		failure = fmt.Errorf("the handshake of %s is reported as a list of %d revocations", peer, len(ids))
	}}
	require.NoError(t, local.exchangeRevocations(nil, "release-0.6.0", false, true))
	knownissuetest.ExpectFailure(t, failure, "a list of 0 revocations")
}
