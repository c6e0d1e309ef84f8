// Command meridian is the server, the client and the operator's tool of the
// Meridian lock and leader election service.
package main

import (
	"os"

	"github.com/cinderholt/meridian/internal/cli"
)

func main() { os.Exit(cli.Run(os.Args[1:])) }
