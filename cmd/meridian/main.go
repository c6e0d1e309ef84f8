// Command meridian is the server, the client and the operator's tool of the
// Meridian lock and leader election service.
package main

import (
	"os"

	"github.com/cinderholt/meridian/internal/cli"
	"github.com/cinderholt/meridian/internal/platform/hostprocess"
)

func init() {
	if len(os.Args) > 1 && os.Args[1] == "server" {
		hostprocess.SlowMonitorThread()
	}
}

func main() { os.Exit(cli.Run(os.Args[1:])) }
