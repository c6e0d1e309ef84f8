package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/config"
)

const (
	testTimeout = time.Minute
	// failureVariable holds "SUBCOMMAND NODE", the mock invocation that must fail.
	failureVariable = "MOCK_NODE_FAILURE"
	mockDiskFile    = "state"
)

// TestMain lets the test binary act as a mock of the meridian command, and as
// a supervisor that a test can kill.
func TestMain(m *testing.M) {
	var err error
	switch {
	case len(os.Args) >= 6 && os.Args[2] == "--config":
		err = runMockNode(os.Args[1], os.Args[3], os.Args[5])
	case len(os.Args) == 3 && os.Args[1] == "supervise":
		err = runSupervisor(os.Args[2])
	default:
		// By default, a race-enabled mock node would sleep for 1 s at exit.
		err = os.Setenv("GORACE", "atexit_sleep_ms=0")
		m.Run()
	}
	if err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

func runMockNode(subcommand, configPath, name string) error {
	if os.Getenv(failureVariable) == subcommand+" "+name {
		return errors.New("injected failure")
	}
	cfg, err := config.Load(configPath)
	if err != nil {
		return err
	}
	node := cfg.FindNode(name)
	if subcommand == "init" {
		return errors.Join(os.MkdirAll(filepath.Dir(node.DataDirectory), 0o700), os.Mkdir(node.DataDirectory, 0o700),
			os.WriteFile(filepath.Join(node.DataDirectory, mockDiskFile), nil, 0o600))
	}
	signals := make(chan os.Signal, 8)
	signal.Notify(signals, syscall.SIGHUP, syscall.SIGTERM)
	for _, address := range []string{node.PeerListenAddress, node.ClientAddress} {
		if address != "" {
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return err
			}
			go serveEcho(listener)
		}
	}
	for received := range signals {
		fmt.Println("signal:", received)
		if received == syscall.SIGTERM {
			break
		}
	}
	return nil
}

func serveEcho(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer connection.Close()
			_, _ = io.Copy(connection, connection)
		}()
	}
}

func runSupervisor(dataDirectory string) error {
	cluster, err := Start(context.Background(), newMockOptions(dataDirectory, "us-east"))
	if err != nil {
		return err
	}
	defer cluster.Stop()
	if err := cluster.Pause("us-east-1"); err != nil {
		return err
	}
	fmt.Println("started")
	time.Sleep(testTimeout)
	return nil
}

func newMockOptions(dataDirectory string, regions ...string) Options {
	return Options{Binary: os.Args[0], DataDirectory: dataDirectory, Regions: regions, SkipReadyWait: true}
}

func startCluster(t *testing.T, options Options) *Cluster {
	cluster, err := Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(cluster.Stop)
	return cluster
}

func getNode(t *testing.T, cluster *Cluster, name string) NodeInfo {
	info, err := cluster.GetNode(name)
	require.NoError(t, err)
	return info
}

func waitForLogText(t *testing.T, cluster *Cluster, name, expected string) {
	path := getNode(t, cluster, name).LogPath
	require.Eventually(t, func() bool { return strings.Contains(readLogTail(path), expected) }, testTimeout, retryInterval)
}
