package transport

// `init --first-cluster` asks the running peers whether they belong to an earlier cluster. It has no
// Transport, so the question is a hello, and the answer is the text with which the peer rejects it.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"syscall"
	"time"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/pki"
)

const (
	historyDialTimeout   = 2 * time.Second
	historyAnswerTimeout = 10 * time.Second
)

var (
	errNoEarlierCluster = errors.New("this node has no earlier cluster")
	errEarlierCluster   = errors.New("it belongs to a cluster that has served, or was initialized without --first-cluster")
)

// answerHistoryQuery returns the rejection of a hello that has IsHistoryQuery.
func (t *Transport) answerHistoryQuery() error {
	if t.hasEarlierCluster == nil || t.hasEarlierCluster() {
		return errEarlierCluster
	}
	return errNoEarlierCluster
}

// CheckNoEarlierCluster returns nil if target does not run, or answers the node called from that it has no
// earlier cluster. loadCredentials is called only if target accepts a connection, and returns nil for plaintext.
func CheckNoEarlierCluster(
	ctx context.Context, cfg *config.Config, from string, target *config.Node,
	loadCredentials func() (*pki.Credentials, error),
) error {
	socket, err := (&net.Dialer{Timeout: historyDialTimeout}).DialContext(ctx, "tcp", target.PeerAddress)
	if err != nil {
		return ctx.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, historyAnswerTimeout)
	defer cancel()
	stream := newStream(ctx, socket)
	defer stream.close()
	credentials, err := loadCredentials()
	if err != nil {
		return fmt.Errorf("it runs, and cannot be asked: %w", err)
	}
	err = (&Transport{credentials: credentials}).sendHello(stream, hello{
		Cluster: cfg.Cluster, Generation: cfg.Generation, From: from, To: target.Name,
		ProcessID: "init", IsGatewayOnly: true, IsHistoryQuery: true,
	})
	switch {
	case ctx.Err() != nil:
		return fmt.Errorf("it accepts connections, but did not answer within %s", historyAnswerTimeout)
	case err == nil:
		return errors.New("it runs an earlier release")
	case strings.Contains(err.Error(), errNoEarlierCluster.Error()):
		return nil
	case strings.Contains(err.Error(), errEarlierCluster.Error()):
		return errEarlierCluster
	case errors.Is(err, io.EOF), errors.Is(err, syscall.ECONNRESET), errors.Is(err, syscall.EPIPE):
		return nil // A proxy accepts the connections of a stopped node.
	default:
		return fmt.Errorf("it runs with another configuration or certificate authority: %w", err)
	}
}
