package compare

import (
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/cinderholt/meridian/bench/internal/driver"
)

var etcdSystem = system{
	name: "etcd", warmup: 3 * time.Second, concurrency: 1024, initialSparseRate: 8000,
	installation: "install etcd (`apt-get install etcd-server`, or conda-forge's etcd), " +
		"or pass the path of a current release in --etcd-binary or ETCD_BINARY",
	getVersionCommand: func(options *Options) []string { return []string{options.EtcdBinary, "--version"} },
	startCluster: peer{
		configureServer: configureEtcd,
		isLeader:        driver.IsEtcdLeader,
		newDriver:       func(endpoints []string) driver.Driver { return driver.Etcd{Endpoints: endpoints} },
	}.startCluster,
}

func configureEtcd(options clusterOptions, servers []peerServer, index int) (arguments, environment []string, err error) {
	var members []string
	for memberIndex, member := range servers {
		members = append(members, fmt.Sprintf("node%d=http://%s", memberIndex, formatAddress(member.peerPort)))
	}
	if !options.minimizeMemory {
		environment = []string{"GOGC=400"}
	}
	server := servers[index]
	clientURL, peerURL := "http://"+formatAddress(server.clientPort), "http://"+formatAddress(server.peerPort)
	return []string{
		options.EtcdBinary, "--name", fmt.Sprint("node", index), "--data-dir", filepath.Join(server.directory, "data"),
		"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
		"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL,
		"--initial-cluster", strings.Join(members, ","),
		"--quota-backend-bytes", fmt.Sprint(int64(8 << 30)), "--logger", "zap", "--log-level", "error",
	}, environment, nil
}
