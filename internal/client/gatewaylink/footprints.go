package gatewaylink

import (
	"crypto/tls"

	"github.com/cinderholt/meridian/internal/platform/cpucache"
)

func (l *Link) listState(c *connection) []any { return []any{l.mutex, l, l.core, c} }

func (l *Link) recordStateFootprint(c *connection) {
	l.stateFootprint = cpucache.Footprint{}
	for _, state := range l.listState(c) {
		l.stateFootprint.AddObject(state)
	}
}

// recordFootprints must precede the start of the goroutines of c (journal/sparse-path.md).
func (l *Link) recordFootprints(c *connection) {
	for _, state := range l.listState(c) {
		c.footprints.Read.AddObject(state)
	}
	if c.direct != nil {
		c.footprints.AddConn(c.direct)
	}
	if stream, usesTLS := c.stream.(*tls.Conn); usesTLS {
		c.footprints.AddTLS(stream)
		c.footprints.AddShared(stream.NetConn())
	}
	c.footprints.Read.AddObject(c.frames)
	c.footprints.Read.AddObject(c.frames, "buffer")
}

// PrefetchState starts loading the memory that a new request uses.
func (l *Link) PrefetchState() { l.stateFootprint.Prefetch() }
