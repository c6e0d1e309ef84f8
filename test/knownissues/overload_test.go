package knownissues

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
	"github.com/cinderholt/meridian/test/simulation"
)

// This test is not parallel, so that it starves no other cluster.
func TestOverloadIsRejectedPromptly(t *testing.T) {
	const identity, maxRoundCount, maxDelay = "bulk", 12, 100 * time.Millisecond
	c := startCluster(t, devcluster.Options{Regions: oneRegion, EditConfig: allowLocks(identity)})
	leader, err := c.FindLeader(c.ctx, usEast)
	require.NoError(t, err)
	settings, err := c.GetClientSettings(leader)
	require.NoError(t, err)
	directory := c.CertificateDirectory()
	c.runCommand("certs", "client", "--cert-dir", directory, identity)
	tlsConfig, err := client.LoadTLS(settings.CAFile, pki.GetCertificatePath(directory, identity), pki.GetKeyPath(directory, identity))
	require.NoError(t, err)

	var p99 time.Duration
	for roundIndex := 0; roundIndex < maxRoundCount && p99 <= maxDelay; roundIndex++ {
		if roundIndex == 1 { // With few CPUs, the group can keep up with the flood.
			followers := slices.DeleteFunc(c.Config().ListReplicas(usEast), func(name string) bool { return name == leader })
			defer c.startThrottle(150*time.Millisecond, 10*time.Millisecond, followers...)()
		}
		if delays := c.overloadGroup(settings.Endpoints[0], tlsConfig); len(delays) > 0 {
			p99 = delays[len(delays)*99/100]
		}
	}
	require.NotZero(t, p99, "the group was not overloaded")
	failure := knownissuetest.Check(p99 <= maxDelay, "the p99 of the RESOURCE_EXHAUSTED responses is %s", p99)
	knownissuetest.ExpectFailure(t, failure, "RESOURCE_EXHAUSTED responses")
}

func TestSaturatedLinksKeepTheirGoodput(t *testing.T) {
	expectSimulatedFailure(t, simulation.GoodputOnSaturatedLinks, `the answers per interval fall from [1-9]\d* to 0\b`)
}

// overloadGroup returns the sorted delays of the rejections, while another identity takes ten locks per second.
func (c *testCluster) overloadGroup(endpoint string, tlsConfig *tls.Config) []time.Duration {
	const connectionCount = 16
	neighbor := c.newSession()
	ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
	defer cancel()
	var tasks errgroup.Group
	delaysByConnection := make([][]time.Duration, connectionCount)
	for index := range delaysByConnection {
		tasks.Go(func() (err error) {
			delaysByConnection[index], err = measureRejectionDelays(ctx, endpoint, tlsConfig, rand.Uint64())
			return err
		})
	}
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		neighbor.TryAcquireAsync(ctx, fmt.Sprint("us-east/neighbor-", rand.Uint64()), func(*client.Grant, error) {})
	}
	require.NoError(c.t, tasks.Wait())
	return slices.Sorted(slices.Values(slices.Concat(delaysByConnection...)))
}

// measureRejectionDelays acquires and cancels free locks on one pipelined connection until ctx ends.
func measureRejectionDelays(ctx context.Context, endpoint string, tlsConfig *tls.Config, sessionID uint64) (delays []time.Duration, _ error) {
	const windowSize, frameRequestCount = 60000, 200
	socket, err := tls.Dial("tcp", endpoint, tlsConfig)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { socket.NetConn().Close() })
	window := make(chan struct{}, windowSize)
	var sendTimesByFrame sync.Map
	go func() {
		for frameIndex, err := uint64(1), protocol.WritePreface(socket, protocol.ClientMagic); err == nil; frameIndex++ {
			var items []byte
			for index := range uint64(frameRequestCount) {
				select {
				case window <- struct{}{}:
				case <-ctx.Done():
					return
				}
				id := frameIndex*frameRequestCount + index
				items = protocol.AppendItem(items, &meridianv1.Request{
					Id: id, Operation: [...]meridianv1.Operation{meridianv1.Operation_OPERATION_ACQUIRE, meridianv1.Operation_OPERATION_CANCEL}[index%2],
					Namespace: usEast, SessionId: sessionID, Attach: &meridianv1.Attach{TtlMs: 15000, Nonce: 1}, Name: fmt.Sprint(sessionID, "-", index/2), AcquireId: id &^ 1,
				})
			}
			sendTimesByFrame.Store(frameIndex, time.Now())
			_, err = socket.Write(protocol.AppendFrame(nil, items))
		}
	}()

	frames := protocol.NewFrameReader(socket, protocol.MaxFrameSize)
	for err = protocol.ReadPreface(socket, protocol.ClientMagic); err == nil; {
		var payload []byte
		var frame meridianv1.ResponseFrame
		if payload, err = frames.ReadFrame(); err == nil {
			err = frame.UnmarshalVT(payload)
		}
		for _, response := range frame.Responses {
			if sentAt, isAnswer := sendTimesByFrame.Load(response.Id / frameRequestCount); isAnswer {
				<-window
				if response.Status == meridianv1.Status_STATUS_RESOURCE_EXHAUSTED {
					delays = append(delays, time.Since(sentAt.(time.Time)))
				}
			}
		}
	}
	if ctx.Err() == nil {
		return nil, err
	}
	return delays, nil
}
