// Package fenceexample has the steps that the examples of all fences share.
package fenceexample

import (
	"context"
	"errors"
	"fmt"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/fence"
)

// Connect connects to the cluster whose variables `meridian dev env` prints.
func Connect(ctx context.Context) (*client.Client, error) {
	config, err := client.ConfigFromEnvironment()
	if err != nil {
		return nil, err
	}
	return client.Connect(ctx, config)
}

// ShowLateWrite calls write for two successive holders of lock, and then again for the first, which must be rejected.
func ShowLateWrite(ctx context.Context, meridian *client.Client, lock string, write func(fence.Claim) error) error {
	session, err := meridian.NewSession()
	if err != nil {
		return err
	}
	var claims []fence.Claim
	for _, name := range []string{"first holder", "successor"} {
		grant, err := session.Acquire(ctx, lock, client.WithWaitForAvailability())
		if err != nil {
			return err
		}
		claims = append(claims, fence.NewClaim(grant))
		if err := errors.Join(write(fence.NewClaim(grant)), grant.Release(ctx)); err != nil {
			return err
		}
		fmt.Printf("%s: accepted\n", name)
	}
	switch err := write(claims[0]); {
	case errors.Is(err, fence.ErrStaleToken):
		fmt.Println("first holder, late:", err)
		return nil
	case err != nil:
		return err
	}
	return errors.New("the late write was accepted")
}
