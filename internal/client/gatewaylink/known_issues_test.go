package gatewaylink

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

// An uplink of 1 Mbit/s carries progressSize bytes in each progressInterval.
const progressSize, progressInterval = 6250, 50 * time.Millisecond

// progressConn writes 1 Mbit/s. As a gateway does, gatewaySocket sends empty events while a frame is incomplete.
type progressConn struct {
	net.Conn
	gatewaySocket net.Conn
}

func (c progressConn) Write(data []byte) (count int, err error) {
	for part := range slices.Chunk(data, progressSize) {
		if count > 0 {
			if _, err := c.gatewaySocket.Write(protocol.AppendFrame(nil, protocol.AppendItem(nil, &meridianv1.Response{}))); err != nil {
				return count, err
			}
			time.Sleep(progressInterval)
		}
		size, err := c.Conn.Write(part)
		if count += size; err != nil {
			return count, err
		}
	}
	return count, nil
}

// checkSlowRequest sends one request that takes sendDuration on the uplink to any gateway.
func checkSlowRequest(t *testing.T, sendDuration time.Duration) (failure error) {
	runWithFixture(t, func(f *fixture) {
		f.config.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			socket, err := f.dialGateway(ctx, network, address)
			if err != nil {
				return nil, err
			}
			f.mutex.Lock()
			defer f.mutex.Unlock()
			sockets := f.sockets[slices.Index(f.addresses, address)]
			return progressConn{socket, sockets[len(sockets)-1]}, nil
		}
		l := f.connectWithStandby()
		request := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_PING}
		padding := make([]byte, sendDuration/progressInterval*progressSize)
		request.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, protowire.MaxValidNumber, protowire.BytesType), padding))
		var first *connection
		updateLink(l, func() {
			first = l.connection
			l.core.(*clientcore.Core).StartQuery(&clientcore.Query{Request: request, WaitForAvailability: true}, clientcore.HandlerFunc(func(error) {}))
			l.Flush()
		})
		for startedAt := time.Now(); failure == nil && time.Since(startedAt) < sendDuration+time.Second; {
			advanceLink(l, 10*time.Millisecond)
			updateLink(l, func() {
				failure = knownissuetest.Check(l.connection == first, "the client replaces its connection after %s", time.Since(startedAt))
			})
		}
	})
	return failure
}

func TestSlowRequestCausesNoFailover(t *testing.T) {
	require.NoError(t, checkSlowRequest(t, 2500*time.Millisecond))
	knownissuetest.ExpectFailure(t, checkSlowRequest(t, 5*time.Second), `replaces its connection after 3\.\d+s`)
}

// checkSlowResponse receives parts of one response frame for receiveDuration. The standby answers after 100 ms, so
// nothing shows that its link is faster.
func checkSlowResponse(t *testing.T, receiveDuration time.Duration) (failure error) {
	runWithFixture(t, func(f *fixture) {
		l := f.connectWithStandby()
		var first *connection
		updateLink(l, func() { first = l.connection })
		f.setState(1, gatewaySlow)
		continueFrame := f.startResponseFrame(l)
		for startedAt := time.Now(); failure == nil && time.Since(startedAt) < receiveDuration; {
			continueFrame(10 * time.Millisecond)
			advanceLink(l, 10*time.Millisecond)
			updateLink(l, func() {
				failure = knownissuetest.Check(l.connection == first, "the client replaces its connection after %s", time.Since(startedAt))
			})
		}
	})
	return failure
}

func TestSlowResponseCausesNoFailover(t *testing.T) {
	require.NoError(t, checkSlowResponse(t, 2500*time.Millisecond))
	knownissuetest.ExpectFailure(t, checkSlowResponse(t, 4*time.Second), `replaces its connection after 3\.\d+s`)
}
