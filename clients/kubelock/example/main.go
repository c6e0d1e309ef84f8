// Command example leads an election with client-go, and prints its token: example NAMESPACE/NAME IDENTITY.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"

	"k8s.io/client-go/tools/leaderelection"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/clients/kubelock"
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: example NAMESPACE/NAME IDENTITY")
	}
	if err := runElection(os.Args[1], os.Args[2]); err != nil {
		log.Fatal(err)
	}
}

func runElection(path, identity string) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	config, err := client.ConfigFromEnvironment()
	if err != nil {
		return err
	}
	connection, err := client.Connect(ctx, config)
	if err != nil {
		return err
	}
	defer connection.Close()
	lock, err := kubelock.New(ctx, connection, path, kubelock.Options{Identity: identity})
	if err != nil {
		return err
	}
	defer lock.Close(context.Background())

	leaderelection.RunOrDie(ctx, lock.NewConfig(leaderelection.LeaderCallbacks{
		OnStartedLeading: func(ctx context.Context) {
			if token, err := lock.Token(ctx); err == nil {
				fmt.Println("leading", token)
				<-ctx.Done()
				fmt.Println("stopped", token)
			}
		},
		OnStoppedLeading: func() {},
	}))
	if ctx.Err() == nil {
		return errors.New("the election was lost")
	}
	return nil
}
