package gateway

import (
	"crypto/tls"

	"github.com/cinderholt/meridian/internal/platform/cpucache"
	"github.com/cinderholt/meridian/internal/platform/netio"
)

// recordFootprints must precede the first request of c.route (journal/sparse-path.md).
func (c *connection) recordFootprints() (footprints netio.Footprints) {
	footprints.AddShared(&c.socket)
	footprints.AddShared(&c.client)
	if stream, usesTLS := c.stream.(*tls.Conn); usesTLS {
		footprints.AddTLS(stream)
	}
	read, delivery := &footprints.Read, &c.route.DeliveryFootprint
	read.AddObject(c.frames)
	read.AddObject(c.frames, "buffer")
	read.AddObject(c.route)
	read.AddObject(c.route, "options", "Admit")
	delivery.AddObject(&c.client)
	delivery.AddObject(c.route, "options", "Deliver")
	return footprints
}

// prefetchReadStart covers what a reader uses before its first system call for c.
func (c *connection) prefetchReadStart() {
	cpucache.Prefetch(&c.footprints.Read)
	cpucache.Prefetch(&c.socket.detached)
	cpucache.Prefetch(&c.stream)
}

// prefetchWrite also covers what this method uses of the task's next connection. The caller must own the task.
func (c *connection) prefetchWrite() {
	c.footprints.Write.Prefetch()
	if next := c.nextInTask; next != nil {
		cpucache.Prefetch(&next.footprints.Write)
		cpucache.Prefetch(&next.nextInTask)
	}
}
