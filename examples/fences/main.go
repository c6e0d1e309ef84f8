// Command fences shows one fence: a holder writes, its successor writes, and the first holder's late write is rejected.
// It connects to the cluster whose variables `meridian dev env` prints.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/fenceexample"
)

const usage = "usage: fences http | grpc | mysql DATA_SOURCE_NAME | log REDIS_URL"

func main() {
	if err := runExample(context.Background(), os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "fences:", err)
		os.Exit(1)
	}
}

func runExample(ctx context.Context, arguments []string) error {
	var example func(context.Context, *client.Client) error
	switch {
	case len(arguments) == 1 && arguments[0] == "http":
		example = runHTTPExample
	case len(arguments) == 1 && arguments[0] == "grpc":
		example = runGRPCExample
	case len(arguments) == 2 && arguments[0] == "mysql":
		example = func(ctx context.Context, meridian *client.Client) error {
			return runMySQLExample(ctx, meridian, arguments[1])
		}
	case len(arguments) == 2 && arguments[0] == "log":
		example = func(ctx context.Context, meridian *client.Client) error {
			return runLogExample(ctx, meridian, arguments[1])
		}
	default:
		return errors.New(usage)
	}
	meridian, err := fenceexample.Connect(ctx)
	if err != nil {
		return err
	}
	defer meridian.Close()
	return example(ctx, meridian)
}
