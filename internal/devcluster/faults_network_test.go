package devcluster

import (
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
)

// exchangeByte makes one round trip to a region's voter, as a node in from would.
func exchangeByte(t *testing.T, cluster *Cluster, from, to string, timeout time.Duration) error {
	cfg, err := config.Load(cluster.paths.configPath(from))
	require.NoError(t, err)
	connection, err := net.Dial("tcp", cfg.FindNode(to+"-voter").PeerAddress)
	require.NoError(t, err)
	defer connection.Close()
	_, err = connection.Write([]byte{1})
	require.NoError(t, err)
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(timeout)))
	_, err = connection.Read(make([]byte, 1))
	return err
}

func TestPartitionSlowAndHeal(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, newMockOptions(t.TempDir(), "us-east", "eu-central", "sa-east"))
	require.NoError(t, cluster.Partition("us-east", "eu-central"))
	require.NoError(t, exchangeByte(t, cluster, "us-east", "eu-central", testTimeout))
	require.NoError(t, exchangeByte(t, cluster, WitnessSite, "sa-east", testTimeout))
	require.ErrorIs(t, exchangeByte(t, cluster, "us-east", "sa-east", time.Second/2), os.ErrDeadlineExceeded)
	require.ErrorIs(t, exchangeByte(t, cluster, WitnessSite, "eu-central", time.Second/2), os.ErrDeadlineExceeded)

	cluster.Heal()
	const extraDelay = 100 * time.Millisecond
	require.NoError(t, cluster.Slow("sa-east", "", wanproxy.Conditions{Delay: extraDelay}))
	start := time.Now()
	require.NoError(t, exchangeByte(t, cluster, "us-east", "sa-east", testTimeout))
	require.GreaterOrEqual(t, time.Since(start), GetRoundTrip("us-east", "sa-east")+2*extraDelay)
}
