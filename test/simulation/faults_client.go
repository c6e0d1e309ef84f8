package simulation

import "slices"

func (s *simulation) listLiveClients() []*client {
	return slices.DeleteFunc(slices.Clone(s.clients), func(c *client) bool { return c.isStopped })
}

func (s *simulation) drawClient() *client { return drawItem(s.random, s.listLiveClients()...) }

func (s *simulation) reconnectClient(*node) {
	c := s.drawClient()
	c.runStep(c.reconnect)
}

// stallConnection delays one direction of a connection. If the client reconnects
// meanwhile, its old requests arrive after its new ones.
func (s *simulation) stallConnection(*node) {
	c := s.drawClient()
	if c.connection == nil {
		return
	}
	arrivalAt := drawItem(s.random, &c.connection.requestArrivalAt, &c.connection.responseArrivalAt)
	*arrivalAt = max(*arrivalAt, s.drawFaultEnd())
	if s.random.drawBool(0.5) {
		c.runStepAt(s.drawFaultEnd(), c.reconnect)
	}
}

// replaceClient kills a client, whose gateway may not notice, and starts another.
func (s *simulation) replaceClient(*node) {
	c := s.drawClient()
	s.tracef("%s dies", c.name)
	if c.isStopped = true; s.random.drawBool(0.5) {
		c.disconnect()
	}
	s.startWorkload()
}
