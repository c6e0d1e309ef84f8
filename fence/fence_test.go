package fence_test

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/fence"
)

func ExampleGuard() {
	var guard fence.Guard
	var price int
	setPrice := func(token int64, value int) error {
		return guard.Do("markets/btc", token, func() error { price = value; return nil })
	}
	fmt.Println(setPrice(8, 100), price)
	fmt.Println(errors.Is(setPrice(7, 99), fence.ErrStaleToken), price)
	// Output:
	// <nil> 100
	// true 100
}

func TestGuardRejectsOnlyLowerTokensOfTheSameLock(t *testing.T) {
	var guard fence.Guard
	require.NoError(t, guard.Advance("a", 5))
	require.NoError(t, guard.Advance("a", 5))
	require.ErrorIs(t, guard.Advance("a", 4), fence.ErrStaleToken)
	require.NoError(t, guard.Do("a", 5, func() error { return guard.Advance("b", 1) }))
}

func TestGuardRejectsInvalidArguments(t *testing.T) {
	var guard fence.Guard
	require.ErrorIs(t, guard.Advance("", 1), fence.ErrInvalidArgument)
	require.ErrorIs(t, guard.Advance("a", 0), fence.ErrInvalidArgument)
	require.ErrorIs(t, guard.Advance("a", -1), fence.ErrInvalidArgument)
}

func TestMarkStaysRaisedAfterErrorOrPanic(t *testing.T) {
	var guard fence.Guard
	require.ErrorIs(t, guard.Do("a", 2, func() error { return io.EOF }), io.EOF)
	require.ErrorIs(t, guard.Advance("a", 1), fence.ErrStaleToken)
	require.Panics(t, func() { _ = guard.Do("a", 3, func() error { panic("operation failed") }) })
	require.ErrorIs(t, guard.Advance("a", 2), fence.ErrStaleToken)
}

func TestConcurrentOperationsRunInTokenOrder(t *testing.T) {
	const holderCount = 500
	var guard fence.Guard
	var accepted []int64
	var holders sync.WaitGroup
	for token := int64(1); token <= holderCount; token++ {
		holders.Go(func() {
			_ = guard.Do("a", token, func() error { accepted = append(accepted, token); return nil })
		})
	}
	holders.Wait()
	require.True(t, slices.IsSorted(accepted), "accepted tokens: %v", accepted)
	require.Contains(t, accepted, int64(holderCount))
}
