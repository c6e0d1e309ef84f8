// Package meridiantest runs a real one-node Meridian server for a test.
//
// It executes `meridian test-server`, so it links no server code into the test. The
// program is $MERIDIAN_BINARY if that is set, and otherwise "meridian" on PATH.
package meridiantest

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/cinderholt/meridian/client"
)

const (
	binaryVariable = "MERIDIAN_BINARY"
	// stopTimeout is how long the server may take to exit before it is killed.
	stopTimeout = 30 * time.Second
)

// Server is a running server.
type Server struct {
	// Endpoint is the host:port for client.Config.Endpoints or MERIDIAN_ENDPOINTS. It has no TLS.
	Endpoint string `json:"endpoint"`
	// HTTPURL serves gRPC, HTTP/JSON and the status page.
	HTTPURL    string   `json:"http_url"`
	Namespaces []string `json:"namespaces"`

	stopOnce func() error
}

// StartServer returns a server that grants locks in namespaces, or in the namespace
// "test" if none is given. It stops when t ends, or when this process does.
func StartServer(t testing.TB, namespaces ...string) *Server {
	t.Helper()
	server, err := NewServer(namespaces...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := server.Stop(); err != nil {
			t.Error(err)
		}
	})
	return server
}

// NewServer is StartServer for TestMain, which has no testing.TB. The caller calls Stop.
func NewServer(namespaces ...string) (*Server, error) {
	command := exec.Command(cmp.Or(os.Getenv(binaryVariable), "meridian"), "test-server", "--stop-on-stdin-eof")
	for _, namespace := range namespaces {
		command.Args = append(command.Args, "--namespace="+namespace)
	}
	var stderr bytes.Buffer
	command.Stderr = &stderr
	stdin, stdinErr := command.StdinPipe()
	stdout, stdoutErr := command.StdoutPipe()
	if err := cmp.Or(stdinErr, stdoutErr); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start the test server: %w; put meridian on PATH, or set %s to its path", err, binaryVariable)
	}
	server := &Server{stopOnce: sync.OnceValue(func() error {
		stdin.Close()
		defer time.AfterFunc(stopTimeout, func() { _ = command.Process.Kill() }).Stop()
		if err := command.Wait(); err != nil {
			return fmt.Errorf("%s: %w: %s", command, err, bytes.TrimSpace(stderr.Bytes()))
		}
		return nil
	})}
	if err := json.NewDecoder(stdout).Decode(server); err != nil {
		return nil, cmp.Or(server.Stop(), fmt.Errorf("read the output of %s: %w", command, err))
	}
	return server, nil
}

// Connect returns a new client, which is closed when t ends.
func (s *Server) Connect(t testing.TB) *client.Client {
	t.Helper()
	connection, err := client.Connect(t.Context(), client.Config{Endpoints: []string{s.Endpoint}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close() })
	return connection
}

// Stop ends the server and deletes its data. Holders then lose their locks within their
// TTL, as in an outage. It may be called more than once.
func (s *Server) Stop() error { return s.stopOnce() }
