package clientcore

// Handler receives the result of a call. Wherever one is taken, nil is allowed.
type Handler interface {
	Complete(err error)
}

// HandlerFunc adapts a function to Handler.
type HandlerFunc func(err error)

// Complete calls f.
func (f HandlerFunc) Complete(err error) { f(err) }

// Completion is a result that its handler has not received yet.
type Completion struct {
	handler Handler
	err     error
}

// Run passes the result to the handler.
func (c Completion) Run() { c.handler.Complete(c.err) }

// QueueCompletion makes the driver pass err to handler.
func (c *Core) QueueCompletion(handler Handler, err error) {
	if handler != nil {
		c.completions = append(c.completions, Completion{handler, err})
	}
}

// HasCompletions reports whether TakeCompletions would return any.
func (c *Core) HasCompletions() bool { return len(c.completions) > 0 }

// TakeCompletions returns the completions that the driver must run, in order.
// The core takes ownership of spare, which may be nil, as its next buffer.
func (c *Core) TakeCompletions(spare []Completion) []Completion {
	completions := c.completions
	c.completions = spare[:0]
	return completions
}

// joinHandlers returns a handler that passes its result to first and second.
func joinHandlers(first, second Handler) Handler {
	if first == nil {
		return second
	}
	if second == nil {
		return first
	}
	return HandlerFunc(func(err error) {
		first.Complete(err)
		second.Complete(err)
	})
}
