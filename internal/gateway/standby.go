package gateway

import (
	"errors"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/netio"
)

// A standby is an idle connection that a client of another gateway keeps for its failover
// (docs/design/protocol.md#standby-connections). Its reader answers its PINGs, so the
// router, steering and drains do not know of it.

// After a gateway fails, its connections are replaced at standbyDialsPerProcessor a second for each of its
// processors. That takes less than a tenth of the processor time of two others like it.
const standbyDialsPerProcessor = 250

var (
	errStandby             = errors.New("a standby connection accepts only PING; send one without standby first")
	errNoStandbyDescriptor = errors.New("the gateway accepts no standby while half of its file descriptors are in use")
)

// finishPing gives the connection the state that request asks for.
func (c *connection) finishPing(request *meridianv1.Request, response *meridianv1.Response) {
	c.offerDatagrams(response)
	var err error
	switch {
	case request.Standby:
		err = c.enterStandby()
	case c.isStandby:
		err = c.leaveStandby()
	}
	if err != nil {
		response.Status, response.Message = meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, err.Error()
	}
	closedCount := c.gateway.counters.closedCount.Load() // It is read first, so that the difference is positive.
	spread := time.Duration(c.gateway.counters.openedCount.Load()-closedCount) * time.Second / time.Duration(standbyDialsPerProcessor*c.gateway.processorCount)
	response.Standby, response.StandbySpreadMs = c.isStandby, max(clock.ToMilliseconds(spread), 1)
}

func (c *connection) enterStandby() error {
	if c.isStandby {
		return nil
	}
	if !netio.IsInLowerHalf(c.socket.detached.Descriptor()) {
		return errNoStandbyDescriptor
	}
	if err := c.identity.AddStandby(); err != nil {
		return err
	}
	c.identity.RemoveConnection()
	c.gateway.counters.openedStandbyCount.Add(1)
	previous := c.route
	c.isStandby, c.route = true, previous.NewSuccessor()
	c.footprints.Read = c.recordFootprints().Read // A writer may be using the other one.
	c.gateway.inbox.disconnect(previous)
	return nil
}

func (c *connection) leaveStandby() error {
	if err := c.identity.AddConnection(); err != nil {
		return err
	}
	c.identity.RemoveStandby()
	c.gateway.counters.activatedStandbyCount.Add(1)
	c.isStandby = false
	return nil
}
