package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/cinderholt/meridian/internal/platform/pki"
)

// Config says how to reach a cluster.
type Config struct {
	// Endpoints lists gateways as host:port, normally those of the local region.
	// A host name stands for all of its addresses. unix:PATH names the socket of a
	// host agent, which needs no TLS and is preferred to any gateway.
	Endpoints []string
	// TLS is usually the result of LoadTLS. Nil selects plaintext.
	TLS *tls.Config
	// DialTimeout bounds one attempt to connect to one address, handshakes
	// included. The default is 5 s. An address that sends nothing is skipped sooner.
	DialTimeout time.Duration
	// DialContext opens the connection to an endpoint, for example through a
	// proxy. Nil selects a net.Dialer.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// LookupHost returns the IP addresses of a host name. Nil selects the system's
	// resolver, unless DialContext is set, which then receives the name itself.
	LookupHost func(ctx context.Context, host string) ([]string, error)
	// HostID is the same for all clients of one machine, which then prefer the same
	// gateway. The default is MERIDIAN_HOST_ID, or else the kernel's boot ID.
	HostID string
	// OnlyListedEndpoints keeps the client from being sent to a gateway that Endpoints does
	// not list. It then leaves a slow or cut-off gateway, but never moves to even out the
	// load (journal/steering.md). Set it where a firewall blocks the other gateways.
	OnlyListedEndpoints bool
	// OnlyTCP keeps the client from sending small requests in UDP datagrams, which lowers their latency and
	// cost (docs/design/datagrams.md). Without it, a client that gets no reply over UDP uses TCP by itself.
	// Set it where a network's policy forbids the attempt.
	OnlyTCP bool
}

// LoadTLS returns a configuration for mutual TLS from PEM files. It accepts only
// servers that have a node certificate from the authority in caFile.
func LoadTLS(caFile, certFile, keyFile string) (*tls.Config, error) {
	credentials, err := pki.LoadCredentials(caFile, certFile, keyFile)
	if err != nil {
		return nil, err
	}
	return credentials.DialConfig(""), nil
}

// ConfigFromEnvironment reads MERIDIAN_ENDPOINTS (comma-separated host:port or unix:PATH) and,
// for TLS, all of MERIDIAN_CA_FILE, MERIDIAN_CERT_FILE and MERIDIAN_KEY_FILE.
// MERIDIAN_ONLY_LISTED_ENDPOINTS=true sets OnlyListedEndpoints, and MERIDIAN_ONLY_TCP=true OnlyTCP.
func ConfigFromEnvironment() (Config, error) {
	var config Config
	for endpoint := range strings.SplitSeq(os.Getenv("MERIDIAN_ENDPOINTS"), ",") {
		if endpoint = strings.TrimSpace(endpoint); endpoint != "" {
			config.Endpoints = append(config.Endpoints, endpoint)
		}
	}
	if len(config.Endpoints) == 0 {
		return Config{}, fmt.Errorf("%w: MERIDIAN_ENDPOINTS must list at least one gateway as host:port", ErrInvalidArgument)
	}
	var err error
	if config.OnlyListedEndpoints, err = readBooleanVariable("MERIDIAN_ONLY_LISTED_ENDPOINTS"); err != nil {
		return Config{}, err
	}
	if config.OnlyTCP, err = readBooleanVariable("MERIDIAN_ONLY_TCP"); err != nil {
		return Config{}, err
	}
	caFile, certFile, keyFile := os.Getenv("MERIDIAN_CA_FILE"), os.Getenv("MERIDIAN_CERT_FILE"), os.Getenv("MERIDIAN_KEY_FILE")
	if caFile == "" && certFile == "" && keyFile == "" {
		return config, nil
	}
	if caFile == "" || certFile == "" || keyFile == "" {
		return Config{}, fmt.Errorf("%w: MERIDIAN_CA_FILE (%q), MERIDIAN_CERT_FILE (%q) and MERIDIAN_KEY_FILE (%q) must be set together",
			ErrInvalidArgument, caFile, certFile, keyFile)
	}
	config.TLS, err = LoadTLS(caFile, certFile, keyFile)
	return config, err
}

func readBooleanVariable(name string) (bool, error) {
	text := cmp.Or(os.Getenv(name), "false")
	value, err := strconv.ParseBool(text)
	if err != nil {
		return false, fmt.Errorf("%w: %s (%q) must be true or false", ErrInvalidArgument, name, text)
	}
	return value, nil
}
