// The Go holder of mass_loss_test.go, which describes its arguments and output.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/cinderholt/meridian/client"
)

const maxSetSize = 10_000

func main() {
	termCount, err := strconv.Atoi(os.Args[3])
	exitOnError(err)
	config, err := client.ConfigFromEnvironment()
	exitOnError(err)
	connection, err := client.Connect(context.Background(), config)
	exitOnError(err)
	var startCount, stopCount atomic.Int64
	lead := func(ctx context.Context, _ string, _ *client.Leadership) {
		if startCount.Add(1) == int64(termCount) {
			fmt.Println("leading")
		}
		<-ctx.Done()
		if stopCount.Add(1) == int64(termCount) {
			fmt.Println(time.Now().UnixMilli())
		}
	}
	for start := 0; start < termCount; start += maxSetSize {
		elector := client.ElectorConfig{Set: os.Args[2] + strconv.Itoa(start/maxSetSize), Label: "holder", Lead: lead}
		for index := start; index < min(termCount, start+maxSetSize); index++ {
			elector.Elections = append(elector.Elections, strconv.Itoa(index))
		}
		_, err = connection.StartElector(context.Background(), elector)
		exitOnError(err)
	}
	select {}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
