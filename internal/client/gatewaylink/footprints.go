package gatewaylink

import (
	"crypto/tls"

	"github.com/cinderholt/meridian/internal/platform/cpucache"
)

// recordFootprints must precede the start of the goroutines of c (journal/sparse-path.md).
func (l *Link) recordFootprints(c *connection) {
	l.stateFootprint = cpucache.Footprint{}
	for _, state := range []any{l.mutex, l, l.core, c} {
		l.stateFootprint.AddObject(state)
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
