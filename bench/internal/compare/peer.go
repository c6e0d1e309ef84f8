package compare

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/cinderholt/meridian/bench/internal/driver"
	"github.com/cinderholt/meridian/bench/internal/load"
)

const (
	loopbackHost          = "127.0.0.1"
	readinessPollInterval = 100 * time.Millisecond
	// maxLogExcerptSize bounds the part of a server's log that an error includes.
	maxLogExcerptSize = 2000
)

// peer describes how to run a cluster of another lock service.
type peer struct {
	// configureServer returns the command line of servers[index] and the entries to
	// add to its environment.
	configureServer func(options clusterOptions, servers []peerServer, index int) (arguments, environment []string, err error)
	isLeader        func(ctx context.Context, endpoint string) (bool, error)
	newDriver       func(endpoints []string) driver.Driver
}

type peerServer struct {
	directory                          string
	clientPort, peerPort, electionPort int
}

func formatAddress(port int) string { return fmt.Sprintf("%s:%d", loopbackHost, port) }

// allocateServers creates a directory and finds free ports for each server.
func allocateServers(directory string, count int) ([]peerServer, error) {
	servers := make([]peerServer, count)
	for index := range servers {
		server := &servers[index]
		server.directory = filepath.Join(directory, strconv.Itoa(index))
		if err := os.Mkdir(server.directory, 0o700); err != nil {
			return nil, err
		}
		for _, port := range []*int{&server.clientPort, &server.peerPort, &server.electionPort} {
			listener, err := net.Listen("tcp", formatAddress(0))
			if err != nil {
				return nil, err
			}
			defer listener.Close() // All stay open until the return, so the ports are distinct.
			*port = listener.Addr().(*net.TCPAddr).Port
		}
	}
	return servers, nil
}

func (p peer) startCluster(ctx context.Context, options clusterOptions) (*cluster, error) {
	directory, err := os.MkdirTemp(options.DataDirectory, "meridian-peer-")
	if err != nil {
		return nil, err
	}
	servers, err := allocateServers(directory, options.ReplicaCount)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	ctx, abortStart := context.WithCancelCause(ctx)
	defer abortStart(nil)
	lifetime, killServers := context.WithCancel(context.Background())
	var supervisors sync.WaitGroup
	running := &cluster{newDriver: p.newDriver, toggleProfiles: func() error { return nil }, stop: func() {
		killServers()
		supervisors.Wait()
		_ = os.RemoveAll(directory) // A leftover directory affects no measurement.
	}}
	for index, server := range servers {
		started := make(chan int, 1)
		supervisors.Go(func() { abortStart(p.runServer(lifetime, options, servers, index, started)) })
		select {
		case processID := <-started:
			running.processIDs = append(running.processIDs, processID)
			running.endpoints = append(running.endpoints, formatAddress(server.clientPort))
		case <-ctx.Done():
		}
	}
	for load.SleepUntil(ctx, time.Now().Add(readinessPollInterval)) {
		if running.leaderIndex, err = p.findLeader(ctx, running.endpoints); err == nil {
			return running, nil
		}
	}
	err = errors.Join(context.Cause(ctx), err)
	running.stop()
	return nil, err
}

// runServer sends the server's process ID to started, and returns why it exited.
// The child inherits the CPUs of the locked thread, and dies with that thread.
func (p peer) runServer(ctx context.Context, options clusterOptions, servers []peerServer, index int, started chan<- int) error {
	runtime.LockOSThread()
	arguments, environment, err := p.configureServer(options, servers, index)
	if err := errors.Join(err, pinThread(0, options.serverCPUs[index])); err != nil {
		return err
	}
	logFile, err := os.Create(filepath.Join(servers[index].directory, "server.log"))
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), environment...), logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return err
	}
	started <- command.Process.Pid
	err = command.Wait()
	output, readErr := os.ReadFile(logFile.Name())
	return errors.Join(fmt.Errorf("server %d exited: %s", index, output[max(len(output)-maxLogExcerptSize, 0):]), err, readErr)
}

// findLeader fails unless every server answers and one of them leads.
func (p peer) findLeader(ctx context.Context, endpoints []string) (leaderIndex int, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	err = errors.New("no server is the leader")
	for index, endpoint := range endpoints {
		isLeader, statusErr := p.isLeader(ctx, endpoint)
		if statusErr != nil {
			return 0, fmt.Errorf("status of %s: %w", endpoint, statusErr)
		}
		if isLeader {
			leaderIndex, err = index, nil
		}
	}
	return leaderIndex, err
}
