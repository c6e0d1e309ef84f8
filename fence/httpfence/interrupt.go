package httpfence

import "context"

// runInterruptibly runs call in a goroutine that startGoroutine starts, and abandons it when ctx ends.
// It passes a panic on to the caller's goroutine.
func runInterruptibly(ctx context.Context, startGoroutine func(func()), call func() (int, error)) (int, error) {
	if err := context.Cause(ctx); err != nil {
		return 0, err
	}
	var size int
	var err error
	finished := make(chan any, 1)
	startGoroutine(func() {
		defer func() { finished <- recover() }()
		size, err = call()
	})
	select {
	case panicValue := <-finished:
		if panicValue != nil {
			panic(panicValue)
		}
		return size, err
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
}
