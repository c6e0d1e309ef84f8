package gateway

import (
	"crypto/tls"

	"github.com/cinderholt/meridian/internal/platform/cpucache"
	"github.com/cinderholt/meridian/internal/platform/netio"
)

// recordFootprints must precede the first request of c.route (journal/sparse-path.md).
func (c *connection) recordFootprints() (footprints netio.Footprints) {
	c.addSharedState(&footprints)
	footprints.AddShared(&c.socket)
	if stream, usesTLS := c.stream.(*tls.Conn); usesTLS {
		footprints.AddTLS(stream)
	}
	footprints.Read.AddObject(c.frames)
	footprints.Read.AddObject(c.frames, "buffer")
	c.route.DeliveryFootprint.AddObject(&c.client)
	c.route.DeliveryFootprint.AddObject(c.route, "options", "Deliver")
	return footprints
}

// addSharedState adds what both of the connection's paths use.
func (c *connection) addSharedState(footprints *netio.Footprints) {
	footprints.AddShared(&c.client)
	footprints.AddShared(&c.path)
	footprints.Read.AddObject(&c.input)
	footprints.Read.AddObject(&c.lastRequestAt)
	footprints.Read.AddObject(c.route)
	footprints.Read.AddObject(c.route, "options", "Admit")
}

// recordDatagramFootprints follows each probe's reply. It requires the input lock and the path's mutex.
func (c *connection) recordDatagramFootprints() {
	if !c.hasDatagramFootprints.Load() {
		c.addSharedState(&c.datagramFootprints)
		c.path.end.AddKeys(&c.datagramFootprints.Read, &c.datagramFootprints.Write)
		c.hasDatagramFootprints.Store(true)
	}
}

// prefetchReadStart covers what a reader uses before its first system call for c.
func (c *connection) prefetchReadStart() {
	cpucache.Prefetch(&c.footprints.Read)
	cpucache.Prefetch(&c.socket.detached)
	cpucache.Prefetch(&c.stream)
}

// prefetchWrite also covers what this method uses of the task's next connection. The caller must own the task.
func (c *connection) prefetchWrite() {
	if c.hasDatagramFootprints.Load() {
		c.datagramFootprints.Write.Prefetch()
	} else {
		c.footprints.Write.Prefetch()
	}
	if next := c.nextInTask; next != nil {
		cpucache.Prefetch(&next.footprints.Write)
		cpucache.Prefetch(&next.datagramFootprints.Write)
		cpucache.Prefetch(&next.nextInTask)
	}
}
