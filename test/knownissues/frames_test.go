package knownissues

import (
	"crypto/tls"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/gateway/access"
	"github.com/cinderholt/meridian/internal/protocol"
)

func TestHundredsOfStalledFramesDelayNoOtherConnection(t *testing.T) {
	t.Parallel()
	const stalledCount, responseTimeout = 640, 3 * time.Second
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	settings, err := c.GetClientSettings(usEast)
	require.NoError(t, err)
	tlsConfig, err := client.LoadTLS(settings.CAFile, settings.CertFile, settings.KeyFile)
	require.NoError(t, err)
	var dials errgroup.Group
	dials.SetLimit(16)
	connections := make([]*tls.Conn, stalledCount+1)
	for index := range connections {
		dials.Go(func() error {
			conn, err := tls.Dial("tcp", settings.Endpoints[0], tlsConfig)
			if err != nil {
				return err
			}
			connections[index] = conn
			t.Cleanup(func() { _ = conn.Close() })
			return errors.Join(protocol.WritePreface(conn, protocol.ClientMagic), protocol.ReadPreface(conn, protocol.ClientMagic))
		})
	}
	require.NoError(t, dials.Wait())
	request := &meridianv1.Request{Id: 1, Operation: meridianv1.Operation_OPERATION_GET, Namespace: usEast, Name: strings.Repeat("a", access.InputAllowance)}
	frame := protocol.AppendFrame(nil, protocol.AppendItem(nil, request))
	for _, conn := range connections[:stalledCount] {
		// The empty frame restarts the idle timeout, which may have closed the first connections on a busy machine.
		_, _ = conn.Write(append(protocol.AppendFrame(nil, nil), frame[:1024]...))
	}
	time.Sleep(time.Second)

	healthy := connections[stalledCount]
	require.NoError(t, healthy.SetDeadline(time.Now().Add(responseTimeout)))
	if _, err = healthy.Write(frame); err == nil {
		_, err = protocol.NewFrameReader(healthy, protocol.MaxFrameSize).ReadFrame()
	}
	if err != nil {
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	}
	expectFailure(t, err == nil, "a large frame behind %d stalled ones is answered within %s", stalledCount, responseTimeout)
}
