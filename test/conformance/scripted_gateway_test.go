package conformance_test

import (
	"bytes"
	"crypto/sha256"
	"io"
	"math"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	scriptedGatewayCount = 3
	vectorHostID         = "vector-host"
)

// scriptedGateways answer only PING. A test vector gives every other response.
type scriptedGateways struct {
	// addresses is in the order of host affinity for vectorHostID.
	addresses []string
	// faults maps the index of a gateway to "degraded", "frozen", "silent", "slow", "remote" or "previous-release".
	faults          atomic.Pointer[map[int]string]
	requests        chan scriptedRequest
	acceptsStandbys atomic.Bool
}

type scriptedRequest struct {
	*meridianv1.Request
	gatewayIndex int
	socket       net.Conn
	closed       <-chan struct{}
}

func startScriptedGateways(t *testing.T) *scriptedGateways {
	listeners := make([]net.Listener, scriptedGatewayCount)
	for index := range listeners {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		listeners[index] = listener
	}
	slices.SortFunc(listeners, func(a, b net.Listener) int { return bytes.Compare(computeAffinity(a), computeAffinity(b)) })
	return newScriptedGateways(listeners...)
}

func newScriptedGateways(listeners ...net.Listener) *scriptedGateways {
	g := &scriptedGateways{requests: make(chan scriptedRequest, 1<<12)}
	g.faults.Store(&map[int]string{})
	for index, listener := range listeners {
		g.addresses = append(g.addresses, listener.Addr().String())
		go func() {
			for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
				go g.serveConnection(index, socket)
			}
		}()
	}
	return g
}

func computeAffinity(listener net.Listener) []byte {
	digest := sha256.Sum256([]byte(vectorHostID + " " + listener.Addr().String()))
	return digest[:]
}

func (g *scriptedGateways) getFault(index int) string { return (*g.faults.Load())[index] }

func (g *scriptedGateways) serveConnection(index int, socket net.Conn) {
	closed := make(chan struct{})
	defer close(closed)
	defer socket.Close()
	if fault := g.getFault(index); fault == "frozen" || fault == "silent" {
		_, _ = io.Copy(io.Discard, socket)
		return
	}
	if protocol.ReadPreface(socket, protocol.ClientMagic) != nil || protocol.WritePreface(socket, protocol.ClientMagic) != nil {
		return
	}
	// A position in the answer to a later PING, which can arrive at any time, would replace that of a step.
	isFirstPing := true
	for frames := protocol.NewFrameReader(socket, protocol.MaxFrameSize); ; {
		var frame meridianv1.RequestFrame
		if payload, err := frames.ReadFrame(); err != nil || frame.UnmarshalVT(payload) != nil {
			return
		}
		for _, request := range frame.Requests {
			if request.Operation == meridianv1.Operation_OPERATION_PING {
				pong := &meridianv1.Response{Id: request.Id, Message: region, GatewayDegraded: g.getFault(index) == "degraded"}
				if g.getFault(index) == "remote" {
					pong.Message = "other-region"
				}
				if isFirstPing && g.getFault(index) != "previous-release" {
					pong.DirectoryLogId, pong.DirectoryIndex = math.MaxUint64, uint64(100+index)
				}
				isFirstPing = false
				if g.acceptsStandbys.Load() {
					pong.Standby, pong.StandbySpreadMs = request.Standby, 1
				}
				if g.getFault(index) == "slow" {
					time.Sleep(60 * time.Millisecond)
				}
				if g.getFault(index) != "silent" {
					writeFrame(socket, protocol.AppendItem(nil, pong))
				}
			}
			if request.Operation != meridianv1.Operation_OPERATION_PING || request.Standby {
				g.requests <- scriptedRequest{request, index, socket, closed}
			}
		}
	}
}
