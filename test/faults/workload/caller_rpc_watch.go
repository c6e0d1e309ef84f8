package workload

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
)

// heartbeatTimeout is the time without a message after which docs/using/watches.md treats a stream as stale.
const heartbeatTimeout = 3 * time.Second

// watchLock yields no heartbeats. It keeps a stream that has timed out, because the
// messages of a gateway that resumes must be correct too.
func (c *rpcCaller) watchLock(ctx context.Context, path string) stateSequence {
	return func(yield func(*client.LockState, error) bool) {
		streamCtx, endStream := context.WithCancelCause(ctx)
		defer endStream(nil)
		states := make(chan *client.LockState)
		go func() { endStream(c.receiveStates(streamCtx, path, states)) }()
		for shown := (*client.LockState)(nil); ; {
			var next *client.LockState
			select {
			case next = <-states:
			case <-time.After(heartbeatTimeout):
				if shown == nil {
					continue
				}
				next = shown.CloneVT()
				next.Stale = true
			case <-streamCtx.Done():
				yield(nil, context.Cause(streamCtx))
				return
			}
			if shown == nil || next.Token != shown.Token || !bytes.Equal(next.Value, shown.Value) || next.Stale != shown.Stale {
				if shown = next; !yield(shown, nil) {
					return
				}
			}
		}
	}
}

func (c *rpcCaller) receiveStates(ctx context.Context, path string, states chan<- *client.LockState) error {
	stream, err := c.selectGateway().Watch(ctx, &meridianv1.WatchRequest{Lock: path, Heartbeats: true})
	if err != nil {
		return err
	}
	defer stream.Close()
	for stream.Receive() {
		select {
		case states <- stream.Msg():
		case <-ctx.Done():
		}
	}
	return cmp.Or(stream.Err(), io.EOF)
}
