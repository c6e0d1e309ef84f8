package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/fence"
)

func Example() {
	// The test server sets MERIDIAN_ENDPOINTS, as `meridian dev env` does.
	defer startTestServer()()
	ctx := context.Background()

	config, err := client.ConfigFromEnvironment()
	if err != nil {
		log.Panic(err)
	}
	meridian, err := client.Connect(ctx, config)
	if err != nil {
		log.Panic(err)
	}
	defer meridian.Close()
	session, err := meridian.NewSession(client.WithLabel("settlement-3"))
	if err != nil {
		log.Panic(err)
	}

	grant, err := session.Acquire(ctx, "us-east/account-42")
	if err != nil {
		log.Panic(err)
	}
	// Work under grant.Context(), and send grant.Token() with each write.
	fmt.Println("valid:", grant.Valid())
	if err := grant.Release(ctx); err != nil {
		log.Panic(err)
	}
	fmt.Println("valid:", grant.Valid())
	// Output:
	// valid: true
	// valid: false
}

// Locks are not reentrant, so even the holder's own session finds them taken.
func ExampleSession_TryAcquire() {
	_, session, stop := connectToTestServer()
	defer stop()
	ctx := context.Background()

	if _, err := session.AcquireAll(ctx, []string{"us-east/account-1", "us-east/account-2"}); err != nil {
		log.Panic(err)
	}
	if _, err := session.TryAcquire(ctx, "us-east/account-2"); errors.Is(err, client.ErrLocked) {
		fmt.Println("account-2 is taken")
	}
	// Output: account-2 is taken
}

// A resource rejects the write of a holder whose successor has already reached it.
func ExampleGrant_Token() {
	_, session, stop := connectToTestServer()
	defer stop()
	ctx := context.Background()
	const lock = "us-east/ledger"

	first, err := session.Acquire(ctx, lock)
	if err != nil {
		log.Panic(err)
	}
	if err := first.Release(ctx); err != nil {
		log.Panic(err)
	}
	second, err := session.Acquire(ctx, lock)
	if err != nil {
		log.Panic(err)
	}

	var guard fence.Guard
	for _, grant := range []*client.Grant{second, first} {
		err := guard.Do(lock, grant.Token(), func() error {
			fmt.Println("written")
			return nil
		})
		if errors.Is(err, fence.ErrStaleToken) {
			fmt.Println("rejected")
		}
	}
	// Output:
	// written
	// rejected
}

// An observer sees the leader's value, and the vacancy after it has resigned.
func ExampleSession_Campaign() {
	meridian, session, stop := connectToTestServer()
	defer stop()
	ctx := context.Background()

	leadership, err := session.Campaign(ctx, "us-east/matcher", []byte("blue.example:9000"))
	if err != nil {
		log.Panic(err)
	}
	for state, err := range meridian.Observe(ctx, "us-east/matcher") {
		if err != nil {
			log.Panic(err)
		}
		if !state.Held {
			fmt.Println("no leader")
			break
		}
		if leadership.Valid() {
			fmt.Printf("leader: %s\n", state.Value)
			if err := leadership.Resign(ctx); err != nil {
				log.Panic(err)
			}
		}
	}
	// Output:
	// leader: blue.example:9000
	// no leader
}

// A LockTable is a local copy of all held locks under a prefix.
func ExampleClient_WatchPrefix() {
	meridian, session, stop := connectToTestServer()
	defer stop()
	ctx := context.Background()

	if _, err := session.Campaign(ctx, "us-east/books/BTC-USD", []byte("blue.example:9000")); err != nil {
		log.Panic(err)
	}
	leaders := client.LockTable{}
	for update, err := range meridian.WatchPrefix(ctx, "us-east/books/") {
		if err != nil {
			log.Panic(err)
		}
		if leaders.ApplyUpdate(update); update.Complete {
			break
		}
	}
	fmt.Printf("%s\n", leaders["books/BTC-USD"].Value)
	// Output: blue.example:9000
}

// Each instance of a service runs an elector, and the service spreads the elections over them.
func ExampleClient_RunElector() {
	meridian, _, stop := connectToTestServer()
	defer stop()
	ctx, shutDown := context.WithCancel(context.Background())
	defer shutDown()

	err := meridian.RunElector(ctx, client.ElectorConfig{
		Set:       "us-east/books",
		Elections: []string{"BTC-USD"},
		Label:     "matcher-1",
		Lead: func(ctx context.Context, election string, _ *client.Leadership) {
			fmt.Println("leading", election)
			shutDown() // A service does this on SIGTERM.
			<-ctx.Done()
			fmt.Println("stopped:", context.Cause(ctx))
		},
	})
	if err != nil {
		log.Panic(err)
	}
	// Output:
	// leading BTC-USD
	// stopped: the election is being handed over
}
