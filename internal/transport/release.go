package transport

// A peer must run release 0.6.0 or later, because the rules of moves and of recovery rely on that.
//
// From 0.7.0, a process ID has releasePrefix. The hello of 0.6.0 equals that of 0.5.0, so such a peer gets one
// probe per process: a hello whose gateway_only has the wrong type. Release 0.6.0 added that field, and names it in
// its rejection. An earlier release ignores it, and rejects the probe's lane.

import (
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	releasePrefix      = "0.7."
	probedField        = "gateway_only"
	obsoletePeerFormat = "node %.80q runs a release before 0.6.0, which cannot be a peer of this one: " +
		"upgrade every node to 0.6.0 first"
)

// releaseProbe has the verdict on the last process of a peer that was probed.
type releaseProbe struct {
	mutex     sync.Mutex
	processID string
	err       error
	// isObsolete also stops the messages that other nodes relay for the peer.
	isObsolete atomic.Bool
}

// checkRelease returns nil if the process processID of p runs a supported release.
func (t *Transport) checkRelease(p *peer, processID string) error {
	probe := &p.releaseProbe
	if strings.HasPrefix(processID, releasePrefix) {
		probe.isObsolete.Store(false)
		return nil
	}
	probe.mutex.Lock()
	defer probe.mutex.Unlock()
	if probe.processID != processID {
		var rejection peerRejection
		if err := t.sendReleaseProbe(p); !errors.As(err, &rejection) {
			return fmt.Errorf("probe the release of node %q at %s: %w", p.name, p.address, err)
		}
		probe.processID, probe.err = processID, nil
		if !strings.Contains(string(rejection), probedField) {
			probe.err = fmt.Errorf(obsoletePeerFormat, p.name)
		}
	}
	probe.isObsolete.Store(probe.err != nil)
	return probe.err
}

func (t *Transport) sendReleaseProbe(p *peer) error {
	socket, err := (&net.Dialer{Timeout: handshakeTimeout}).DialContext(p.ctx, "tcp", p.address)
	if err != nil {
		return err
	}
	stream := newStream(p.ctx, socket)
	defer stream.close()
	return t.exchangeHello(stream, p.name, struct {
		hello
		ProbedField string `json:"gateway_only"`
	}{
		hello{Cluster: t.cluster, Generation: t.generation, From: t.name, To: p.name, Lane: peerpb.Lane(-1), ProcessID: t.processID},
		"a probe for release 0.6.0",
	})
}
