package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cinderholt/meridian/internal/pki"
)

const defaultDialTimeout = 5 * time.Second

// Config says how to reach a cluster.
type Config struct {
	// Endpoints lists gateways as host:port, normally those of the local region.
	// A host name stands for all of its addresses.
	Endpoints []string
	// TLS is usually the result of LoadTLS. Nil selects plaintext.
	TLS *tls.Config
	// DialTimeout bounds one attempt to connect to one address, handshakes
	// included. The default is 5 s. An address that sends nothing is skipped sooner.
	DialTimeout time.Duration
	// DialContext opens the TCP connection to an endpoint, for example through a
	// proxy. Nil selects a net.Dialer.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// LookupHost returns the IP addresses of a host name. Nil selects the system's
	// resolver, unless DialContext is set, which then receives the name itself.
	LookupHost func(ctx context.Context, host string) ([]string, error)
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

// ConfigFromEnvironment reads MERIDIAN_ENDPOINTS (comma-separated host:port) and,
// for TLS, all of MERIDIAN_CA_FILE, MERIDIAN_CERT_FILE and MERIDIAN_KEY_FILE.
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
	caFile, certFile, keyFile := os.Getenv("MERIDIAN_CA_FILE"), os.Getenv("MERIDIAN_CERT_FILE"), os.Getenv("MERIDIAN_KEY_FILE")
	if caFile == "" && certFile == "" && keyFile == "" {
		return config, nil
	}
	if caFile == "" || certFile == "" || keyFile == "" {
		return Config{}, fmt.Errorf("%w: MERIDIAN_CA_FILE (%q), MERIDIAN_CERT_FILE (%q) and MERIDIAN_KEY_FILE (%q) must be set together",
			ErrInvalidArgument, caFile, certFile, keyFile)
	}
	var err error
	config.TLS, err = LoadTLS(caFile, certFile, keyFile)
	return config, err
}

// normalize validates c and returns an independent copy with defaults applied.
func (c Config) normalize() (Config, error) {
	if len(c.Endpoints) == 0 {
		return c, fmt.Errorf("%w: Config.Endpoints must list at least one gateway", ErrInvalidArgument)
	}
	for _, endpoint := range c.Endpoints {
		if _, _, err := net.SplitHostPort(endpoint); err != nil {
			return c, fmt.Errorf("%w: endpoint %q must be host:port: %w", ErrInvalidArgument, endpoint, err)
		}
	}
	if c.DialTimeout < 0 {
		return c, fmt.Errorf("%w: Config.DialTimeout (%s) must not be negative", ErrInvalidArgument, c.DialTimeout)
	}
	c.DialTimeout = cmp.Or(c.DialTimeout, defaultDialTimeout)
	if c.DialContext == nil && c.LookupHost == nil {
		c.LookupHost = net.DefaultResolver.LookupHost
	}
	if c.DialContext == nil {
		c.DialContext = (&net.Dialer{KeepAlive: -1}).DialContext // PING does the work of TCP keep-alives.
	}
	c.Endpoints = slices.Clone(c.Endpoints)
	return c, nil
}
