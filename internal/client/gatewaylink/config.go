package gatewaylink

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/platform/hostprocess"
	"github.com/cinderholt/meridian/internal/protocol"
)

const defaultDialTimeout = 5 * time.Second

// Config has the fields of client.Config, which documents them.
type Config struct {
	Endpoints           []string
	TLS                 *tls.Config
	DialTimeout         time.Duration
	DialContext         func(ctx context.Context, network, address string) (net.Conn, error)
	LookupHost          func(ctx context.Context, host string) ([]string, error)
	HostID              string
	OnlyListedEndpoints bool
	OnlyTCP             bool
}

// normalize validates c and returns an independent copy with defaults applied.
func (c Config) normalize() (Config, error) {
	if len(c.Endpoints) == 0 {
		return c, errors.New("Config.Endpoints must list at least one gateway")
	}
	for _, endpoint := range c.Endpoints {
		if err := validateEndpoint(endpoint); err != nil {
			return c, fmt.Errorf("endpoint %q must be host:port or unix:PATH: %w", endpoint, err)
		}
	}
	if c.DialTimeout < 0 {
		return c, fmt.Errorf("Config.DialTimeout (%s) must not be negative", c.DialTimeout)
	}
	c.HostID = cmp.Or(c.HostID, os.Getenv("MERIDIAN_HOST_ID"), hostprocess.GetHostID())
	if len(c.HostID) > maxHostIDLength || protocol.ValidateHostID(c.HostID) != nil {
		return c, fmt.Errorf("Config.HostID or MERIDIAN_HOST_ID (%.130q) must be at most %d bytes of UTF-8 without control characters", c.HostID, maxHostIDLength)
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

func validateEndpoint(endpoint string) (err error) {
	if path, isLocal := CutSocketPath(endpoint); !isLocal {
		_, _, err = net.SplitHostPort(endpoint)
	} else if path == "" {
		err = errors.New("PATH is empty")
	}
	return err
}
