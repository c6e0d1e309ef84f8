package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/httpfence"
	"github.com/cinderholt/meridian/fence/servicefence"
	"github.com/cinderholt/meridian/internal/fenceexample"
)

func runHTTPExample(ctx context.Context, meridian *client.Client) error {
	guard := servicefence.NewGuardWithoutLockFile(meridian) // A service with files calls OpenGuard.
	fenceAccount := httpfence.Middleware(guard, func(request *http.Request) fence.Resource {
		return fence.Resource{Lock: "us-east/accounts/" + request.PathValue("account")}
	})
	router := http.NewServeMux()
	router.Handle("POST /accounts/{account}/debit", fenceAccount(http.HandlerFunc(debitAccount)))
	server := httptest.NewServer(router)
	defer server.Close()

	const lock = "us-east/accounts/42"
	return fenceexample.ShowLateWrite(ctx, meridian, lock, func(claim fence.Claim) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, server.URL+"/accounts/42/debit", nil)
		if err != nil {
			return err
		}
		httpfence.AddClaim(request.Header, lock, claim)
		response, err := server.Client().Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if err := httpfence.CheckResponse(response); err != nil || response.StatusCode == http.StatusOK {
			return err
		}
		return fmt.Errorf("the server responded with %s", response.Status)
	})
}

func debitAccount(writer http.ResponseWriter, request *http.Request) {
	fmt.Fprintf(writer, "debited %q\n", request.PathValue("account"))
}
