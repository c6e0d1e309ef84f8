// Command matcher is one instance of a matching service. The instances share the order
// books evenly, and the leader of each book writes its trades to a fenced ledger.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"net/http"
	"net/url"
	"os/signal"
	"syscall"
	"time"

	"github.com/cinderholt/meridian/client"
)

var (
	instanceName = flag.String("name", "matcher", "this instance's label")
	ledgerURL    = flag.String("ledger", "", "the URL of the ledger")
	loadTime     = flag.Duration("load-time", time.Second, "the time to load one book")
	ledgerClient = &http.Client{Timeout: time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 100}}
)

func main() {
	flag.Parse()
	if err := runMatcher(flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func runMatcher(books []string) error {
	ctx, cancel := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer cancel()
	config, err := client.ConfigFromEnvironment()
	if err != nil {
		return err
	}
	connection, err := client.Connect(ctx, config, client.WithWaitForAvailability())
	if err != nil {
		return err
	}
	defer connection.Close()
	return connection.RunElector(ctx, client.ElectorConfig{
		Set: "us-east/books", Elections: books, Label: *instanceName, TTL: 3 * time.Second, Prepare: loadBook,
		ReleaseOnExit: true, // No other process works under this one's terms.
	})
}

// loadBook stands for loading a book's orders. It runs before a handover, while the previous leader still works.
func loadBook(ctx context.Context, _ string) (client.LeadFunc, error) {
	select {
	case <-time.After(*loadTime):
		return matchOrders, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// matchOrders finishes its current write before it returns, and only then is the book handed over.
func matchOrders(ctx context.Context, book string, leadership *client.Leadership) {
	for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		if err := writeTrade(book, leadership.Token()); err != nil {
			log.Printf("resigning from %s: %v", book, err)
			return
		}
	}
}

// writeTrade sends the fencing token, so the ledger rejects a leader that has been replaced.
func writeTrade(book string, token int64) error {
	response, err := ledgerClient.PostForm(*ledgerURL, url.Values{"book": {book}, "token": {fmt.Sprint(token)}, "matcher": {*instanceName}})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("the ledger answered %s", response.Status)
	}
	return nil
}
