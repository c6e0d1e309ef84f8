package devcluster

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/platform/pki"
)

// ClientIdentity has every right on every namespace.
const ClientIdentity = "dev"

// ClientSettings is what a client needs to connect as ClientIdentity. The file
// paths are absolute, or empty if Options.EditConfig turned TLS off.
type ClientSettings struct {
	Endpoints []string
	CAFile    string
	CertFile  string
	KeyFile   string
	// HTTPURL belongs to the first gateway that is running.
	HTTPURL string
}

// FormatEnvironment returns the KEY=VALUE entries that client commands read.
func (s ClientSettings) FormatEnvironment() []string {
	return []string{
		"MERIDIAN_ENDPOINTS=" + strings.Join(s.Endpoints, ","),
		"MERIDIAN_CA_FILE=" + s.CAFile,
		"MERIDIAN_CERT_FILE=" + s.CertFile,
		"MERIDIAN_KEY_FILE=" + s.KeyFile,
		"MERIDIAN_HTTP_URL=" + s.HTTPURL,
	}
}

// CertificateDirectory returns the directory of the cluster's authority, where
// package pki can issue further certificates.
func (c *Cluster) CertificateDirectory() string { return c.paths.certificateDirectory() }

// GetClientSettings returns the settings for the gateways of target.
func (c *Cluster) GetClientSettings(target string) (ClientSettings, error) {
	nodes, err := c.resolveTargets(target)
	if err != nil {
		return ClientSettings{}, err
	}
	gateways := slices.DeleteFunc(nodes, func(n *node) bool { return !n.Gateway })
	if len(gateways) == 0 {
		return ClientSettings{}, fmt.Errorf("%q has no gateway: expected one of %s", target, strings.Join(c.ListRegions(), ", "))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var settings ClientSettings
	for _, gateway := range gateways {
		settings.Endpoints = append(settings.Endpoints, gateway.ClientAddress)
	}
	scheme := "http://"
	if directory := c.config.TLS.Directory; directory != "" {
		scheme = "https://"
		settings.CAFile = pki.GetCertificatePath(directory, pki.AuthorityName)
		settings.CertFile = pki.GetCertificatePath(directory, ClientIdentity)
		settings.KeyFile = pki.GetKeyPath(directory, ClientIdentity)
	}
	index := slices.IndexFunc(gateways, func(n *node) bool { return n.getInfo().State == StateRunning })
	settings.HTTPURL = scheme + gateways[max(index, 0)].HTTPAddress
	return settings, nil
}

// GetClientConfig returns the Go client's configuration for the gateways of target. A client
// of a single node stays there.
func (c *Cluster) GetClientConfig(target string) (client.Config, error) {
	settings, err := c.GetClientSettings(target)
	clientConfig := client.Config{Endpoints: settings.Endpoints, OnlyListedEndpoints: len(settings.Endpoints) == 1}
	if settings.CAFile != "" {
		clientConfig.TLS, err = client.LoadTLS(settings.CAFile, settings.CertFile, settings.KeyFile)
	}
	return clientConfig, err
}

// Connect returns a client of the gateways of target. The caller closes it.
func (c *Cluster) Connect(ctx context.Context, target string) (*client.Client, error) {
	clientConfig, err := c.GetClientConfig(target)
	if err != nil {
		return nil, err
	}
	return client.Connect(ctx, clientConfig)
}
