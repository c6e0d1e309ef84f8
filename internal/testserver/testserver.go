// Package testserver runs a temporary one-node cluster in this process, for users' tests.
package testserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/server"
)

const (
	// Name is the name of the node, its region and its group.
	Name = "test"
	// electionTimeout only delays the start, because a single member cannot lose its leadership.
	electionTimeout = 100 * time.Millisecond
	readyTimeout    = time.Minute
	pollInterval    = 5 * time.Millisecond
)

// Options configures a server.
type Options struct {
	Namespaces []string
	// ClientPort and HTTPPort are on 127.0.0.1. Zero selects a free port.
	ClientPort, HTTPPort uint16
	Logger               *slog.Logger
}

// Description tells clients how to use a server.
type Description struct {
	Endpoint   string   `json:"endpoint"`
	HTTPURL    string   `json:"http_url"`
	Namespaces []string `json:"namespaces"`
}

// Run calls reportReady once every namespace serves, serves until ctx ends, and deletes the data.
func Run(ctx context.Context, options Options, reportReady func(Description) error) (err error) {
	dataDirectory, err := os.MkdirTemp("", "meridian-test-server")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dataDirectory)) }()
	// The markers are deleted with the data.
	if err := os.Setenv("RUNTIME_DIRECTORY", dataDirectory); err != nil {
		return err
	}
	var ports devcluster.PortAllocator
	defer ports.ReleaseBlocks()
	cfg, err := buildConfig(ctx, options, dataDirectory, &ports)
	if err != nil {
		return err
	}
	if err := server.Initialize(cfg, Name, nil, false); err != nil {
		return err
	}
	node, err := server.Start(cfg, Name, options.Logger)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, node.Stop()) }()
	description := Description{Endpoint: cfg.Nodes[0].ClientAddress, HTTPURL: "http://" + cfg.Nodes[0].HTTPAddress, Namespaces: options.Namespaces}
	if err := waitUntilServing(ctx, description); err != nil {
		return fmt.Errorf("wait for the test server to serve: %w", err)
	}
	if err := reportReady(description); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
	case <-node.Failed():
	}
	return nil
}

func buildConfig(ctx context.Context, options Options, dataDirectory string, ports *devcluster.PortAllocator) (cfg *config.Config, err error) {
	selectAddress := func(port uint16) string {
		if port != 0 {
			return fmt.Sprint("127.0.0.1:", port)
		}
		address, allocationErr := ports.AllocateAddress(ctx)
		err = cmp.Or(err, allocationErr)
		return address
	}
	peerAddress := selectAddress(0)
	cfg = &config.Config{Cluster: devcluster.ClusterName, Timing: config.DefaultTiming(), RecoverByMachines: new(true), Nodes: []config.Node{{
		Name: Name, Region: Name, Group: Name, Voter: true, DataDirectory: dataDirectory,
		PeerAddress: peerAddress, PeerListenAddress: peerAddress,
		ClientAddress: selectAddress(options.ClientPort), HTTPAddress: selectAddress(options.HTTPPort),
	}}}
	cfg.Timing.RegionalElectionTimeout, cfg.Timing.GlobalElectionTimeout = electionTimeout, electionTimeout
	for _, name := range options.Namespaces {
		cfg.Namespaces = append(cfg.Namespaces, config.Namespace{Name: name, Group: Name})
	}
	return cfg, cmp.Or(err, cfg.Validate())
}

// waitUntilServing polls, because a client's own backoff would outlast the start.
func waitUntilServing(ctx context.Context, description Description) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	connection, err := client.Connect(ctx, client.Config{Endpoints: []string{description.Endpoint}})
	if err != nil {
		return err
	}
	defer connection.Close()
	for _, namespace := range description.Namespaces {
		for {
			if _, err = connection.Get(ctx, namespace+"/ready"); !errors.Is(err, client.ErrUnavailable) || ctx.Err() != nil {
				break
			}
			time.Sleep(pollInterval)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
