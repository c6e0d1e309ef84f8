package client_test

import (
	"context"
	"errors"
	"log"
	"log/slog"
	"os"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/testserver"
)

// startTestServer runs a server with the namespace us-east, and points
// ConfigFromEnvironment at it until stop is called.
func startTestServer() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	endpoints, results := make(chan string), make(chan error)
	options := testserver.Options{Namespaces: []string{"us-east"}, Logger: slog.New(slog.DiscardHandler)}
	go func() {
		results <- testserver.Run(ctx, options, func(description testserver.Description) error {
			endpoints <- description.Endpoint
			return nil
		})
	}()
	var previousValues map[string]string
	select {
	case endpoint := <-endpoints:
		previousValues = replaceVariables(map[string]string{
			"MERIDIAN_ENDPOINTS": endpoint, "MERIDIAN_CA_FILE": "", "MERIDIAN_CERT_FILE": "", "MERIDIAN_KEY_FILE": "",
		})
	case err := <-results:
		log.Panic(err)
	}
	return func() {
		cancel()
		replaceVariables(previousValues)
		panicOnError(<-results)
	}
}

// connectToTestServer returns a client and a session of a new server.
func connectToTestServer() (meridian *client.Client, session *client.Session, stop func()) {
	stopServer := startTestServer()
	config, configErr := client.ConfigFromEnvironment()
	meridian, err := client.Connect(context.Background(), config)
	panicOnError(errors.Join(configErr, err))
	session, err = meridian.NewSession()
	panicOnError(err)
	return meridian, session, func() {
		defer stopServer()
		meridian.Close()
	}
}

func replaceVariables(values map[string]string) (previousValues map[string]string) {
	previousValues = map[string]string{}
	for name, value := range values {
		previousValues[name] = os.Getenv(name)
		panicOnError(os.Setenv(name, value))
	}
	return previousValues
}

func panicOnError(err error) {
	if err != nil {
		log.Panic(err)
	}
}
