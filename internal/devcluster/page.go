package devcluster

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"time"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/pki"
)

// ServePage serves the status page on loopback without TLS, so that a browser needs no
// certificate. It forwards only GET requests for the page and its assets, so it is read-only.
// The host TARGET.localhost selects the gateways of a region or a node.
func (c *Cluster) ServePage(ctx context.Context) (pageURL string, stopServing func(), err error) {
	directory := c.CertificateDirectory()
	credentials, err := pki.LoadCredentials(pki.GetCertificatePath(directory, pki.AuthorityName),
		pki.GetCertificatePath(directory, ClientIdentity), pki.GetKeyPath(directory, ClientIdentity))
	if err != nil {
		return "", nil, err
	}
	c.mutex.Lock()
	address, err := c.ports.AllocateAddress(ctx)
	c.mutex.Unlock()
	if err != nil {
		return "", nil, err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return "", nil, err
	}
	domain := fmt.Sprintf("localhost:%d", listener.Addr().(*net.TCPAddr).Port)
	transport := &http.Transport{TLSClientConfig: credentials.DialConfig(""), DisableKeepAlives: true}
	forwardRequest := func(writer http.ResponseWriter, request *http.Request) {
		gatewayURL, err := c.selectPageGateway(request.Host)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusForbidden)
			return
		}
		proxy := httputil.ReverseProxy{
			Transport: transport,
			Rewrite: func(forwarded *httputil.ProxyRequest) {
				forwarded.SetURL(gatewayURL)
				forwarded.Out.Header.Set(config.NodeDomainHeader, domain)
			},
			ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, err error) {
				http.Error(writer, "the gateway does not answer: "+err.Error(), http.StatusBadGateway)
			},
		}
		proxy.ServeHTTP(writer, request)
	}
	routes := http.NewServeMux()
	routes.HandleFunc("GET /{$}", forwardRequest)
	routes.HandleFunc("GET /static/{file}", forwardRequest)
	server := &http.Server{Handler: routes, ReadHeaderTimeout: 10 * time.Second}
	go func() { _ = server.Serve(listener) }() // It returns when the server is closed.
	return "http://" + domain + "/", func() { server.Close() }, nil
}

// selectPageGateway rejects other hosts, which another site could bind to the loopback address.
func (c *Cluster) selectPageGateway(host string) (*url.URL, error) {
	name := (&url.URL{Host: host}).Hostname()
	target, hasTarget := strings.CutSuffix(name, ".localhost")
	if name == "localhost" || name == loopbackHost {
		target = c.ListRegions()[0]
	} else if !hasTarget {
		return nil, fmt.Errorf("header Host (%.80q) must be localhost, REGION.localhost or NODE.localhost", host)
	}
	settings, err := c.GetClientSettings(target)
	if err != nil {
		return nil, err
	}
	return url.Parse(settings.HTTPURL)
}
