// Command fencedservice appends the claim of each request that its fence accepts to a file.
// Its arguments are the lock's path and the file's. It prints its URL.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/httpfence"
	"github.com/cinderholt/meridian/fence/servicefence"
)

func main() {
	log.Fatal(serveRequests(fence.Resource{Lock: os.Args[1], AllowsShared: true, Permits: 2}, os.Args[2]))
}

func serveRequests(resource fence.Resource, filePath string) error {
	config, err := client.ConfigFromEnvironment()
	if err != nil {
		return err
	}
	cluster, err := client.Connect(context.Background(), config, client.WithWaitForAvailability())
	if err != nil {
		return err
	}
	guard, err := servicefence.OpenGuard(cluster, filePath+".lock")
	if err != nil {
		return err
	}
	file, err := os.OpenFile(filePath, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	fmt.Printf("http://%s\n", listener.Addr())
	middleware := httpfence.Middleware(guard, func(*http.Request) fence.Resource { return resource })
	return http.Serve(listener, middleware(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		claim, err := httpfence.ParseClaim(request, resource)
		if err == nil {
			err = json.NewEncoder(file).Encode(claim)
		}
		if err != nil {
			log.Fatal(err)
		}
	})))
}
