// Command consumer is a program in another module that uses the public packages.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/cinderholt/meridian/client"
	_ "github.com/cinderholt/meridian/fence"
)

func main() {
	config := requireValue(client.ConfigFromEnvironment())
	meridian := requireValue(client.Connect(context.Background(), config))
	defer meridian.Close()
	session := requireValue(meridian.NewSession())
	fmt.Println(requireValue(session.Acquire(context.Background(), os.Args[1])).Token())
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
