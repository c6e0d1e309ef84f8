package compare

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cinderholt/meridian/bench/internal/driver"
)

// DefaultZooKeeperClassPath selects Debian's package, with logging off.
const DefaultZooKeeperClassPath = "/usr/share/java/slf4j-nop.jar:/usr/share/java/zookeeper.jar"

// zooKeeperSettings keeps fsync on, and otherwise favors speed: large commit
// batches, no worker thread handoffs, no digest and infrequent snapshots.
const zooKeeperSettings = `tickTime=2000
initLimit=10
syncLimit=5
forceSync=yes
clientPortListenBacklog=4096
maxClientCnxns=0
snapCount=1000000
globalOutstandingLimit=10000
commitProcessor.numWorkerThreads=0
commitProcessor.maxCommitBatchSize=1000
nio.numWorkerThreads=0
digest.enabled=false
admin.enableServer=false
4lw.commands.whitelist=srvr
`

var zooKeeperSystem = system{
	// The warm-up covers JIT compilation.
	name: "zookeeper", warmup: 12 * time.Second, concurrency: 4096, initialSparseRate: 20_000,
	installation: "install ZooKeeper (`apt-get install zookeeper`), or pass --zookeeper-classpath",
	getVersionCommand: func(options *Options) []string {
		return []string{"java", "-cp", options.ZooKeeperClassPath, "org.apache.zookeeper.version.VersionInfoMain"}
	},
	startCluster: peer{
		configureServer: configureZooKeeper,
		isLeader:        driver.IsZooKeeperLeader,
		newDriver:       func(endpoints []string) driver.Driver { return driver.ZooKeeper{Endpoints: endpoints} },
	}.startCluster,
}

func configureZooKeeper(options clusterOptions, servers []peerServer, index int) (arguments, environment []string, err error) {
	server := servers[index]
	settings := fmt.Appendf([]byte(zooKeeperSettings), "dataDir=%s\nclientPortAddress=%s\nclientPort=%d\n", server.directory, loopbackHost, server.clientPort)
	for memberIndex, member := range servers {
		settings = fmt.Appendf(settings, "server.%d=%s:%d\n", memberIndex+1, formatAddress(member.peerPort), member.electionPort)
	}
	settingsPath := filepath.Join(server.directory, "zoo.cfg")
	err = errors.Join(
		os.WriteFile(settingsPath, settings, 0o600),
		os.WriteFile(filepath.Join(server.directory, "myid"), fmt.Appendln(nil, index+1), 0o600))
	heapFlags := []string{"-Xms4g", "-Xmx4g", "-XX:+AlwaysPreTouch", "-XX:+UseZGC"}
	if options.minimizeMemory {
		heapFlags = []string{"-Xmx512m", "-XX:+UseG1GC"}
	}
	return slices.Concat([]string{"java"}, heapFlags, []string{
		"-Djava.net.preferIPv4Stack=true", "-cp", options.ZooKeeperClassPath, "org.apache.zookeeper.server.quorum.QuorumPeerMain", settingsPath,
	}), nil, err
}

// StartZooKeeper runs an ensemble of Debian's package, with its data in directory, until stop is called.
func StartZooKeeper(ctx context.Context, directory string, replicaCount int) (endpoints []string, stop func(), err error) {
	cpus, err := listAllowedCPUs()
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, clusterStartTimeout)
	defer cancel()
	running, err := zooKeeperSystem.startCluster(ctx, clusterOptions{
		Options:    &Options{ReplicaCount: replicaCount, DataDirectory: directory, ZooKeeperClassPath: DefaultZooKeeperClassPath},
		serverCPUs: slices.Repeat([][]int{cpus}, replicaCount), minimizeMemory: true,
	})
	if err != nil {
		return nil, nil, fmt.Errorf("start ZooKeeper (`apt-get install zookeeper`): %w", err)
	}
	return running.endpoints, running.stop, nil
}
