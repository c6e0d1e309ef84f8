package httpapi

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
)

// restrictBrowsers keeps other sites from using a browser's client certificate,
// or its access to a loopback listener. They may only link to the status page.
func restrictBrowsers(next http.Handler, requiresLoopbackHost bool) http.Handler {
	protection := http.NewCrossOriginProtection()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		err := errors.Join(protection.Check(request), checkFetchSite(request))
		if err == nil && requiresLoopbackHost {
			err = checkLoopbackHost(request.Host)
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusForbidden)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// checkFetchSite covers GET requests, which http.CrossOriginProtection allows.
func checkFetchSite(request *http.Request) error {
	site := request.Header.Get("Sec-Fetch-Site")
	if site == "" || site == "none" || site == "same-origin" || request.URL.Path == "/" && request.Header.Get("Sec-Fetch-Dest") == "document" {
		return nil
	}
	return fmt.Errorf("header Sec-Fetch-Site (%q) must be same-origin or none", site)
}

// checkLoopbackHost stops DNS rebinding, which makes another site the same
// origin as a listener that has no certificate.
func checkLoopbackHost(host string) error {
	if name := (&url.URL{Host: host}).Hostname(); name != "localhost" && !net.ParseIP(name).IsLoopback() {
		return fmt.Errorf("header Host (%q) must be localhost or a loopback address, because TLS is off", host)
	}
	return nil
}
