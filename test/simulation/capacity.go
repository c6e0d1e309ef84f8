package simulation

import (
	"cmp"
	"time"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// messageCostInBytes is an actor's work for one message, besides its size.
	messageCostInBytes = 256
	// A byte that is only copied is cheaper than one that is decoded, logged and applied.
	copyCostDivisor = 8
	// maxLinkQueueDelay is when the transport drops a message that it has not sent.
	maxLinkQueueDelay = 3 * time.Second
	packetSize        = 1400
)

// capacity limits the speed of actors and links. The zero value is unlimited.
type capacity struct {
	// costPerByte is the processor time that a replica needs for one byte of input.
	costPerByte time.Duration
	// costPerRequest adds a replica's time to apply or answer one request.
	costPerRequest time.Duration
	// costPerPacket is the processor time that a client's frame takes from a replica on its gateway's machine.
	costPerPacket time.Duration
	// Each bandwidth is that of one lane of one link, in bytes per second.
	lanBandwidth, wanBandwidth int
}

func (c capacity) isLimited() bool { return c != capacity{} }

// chargeBytes makes the current step of r longer.
func (r *role) chargeBytes(size int) {
	r.chargeWork(time.Duration(messageCostInBytes+size) * r.simulation.capacity.costPerByte)
}

// chargeRequests covers those that a replica has executed since the last call.
func (r *role) chargeRequests() {
	if r.replica != nil {
		count := r.replica.CountRequests()
		r.chargeWork(time.Duration(max(count, r.chargedRequestCount)-r.chargedRequestCount) * r.simulation.capacity.costPerRequest)
		r.chargedRequestCount = count
	}
}

func (r *role) chargeCopy(size int) { r.chargeBytes(size / copyCostDivisor) }

// chargePacket delays the replica on the machine of the gateway r.
func (r *role) chargePacket() {
	if s, replica := r.simulation, r.node.roles[roleReplica]; replica != nil && s.capacity.costPerPacket != 0 {
		replica.pauseUntil(max(replica.busyUntil, s.now) + s.capacity.costPerPacket)
	}
}

func (r *role) chargeEnvelope(envelope *peerpb.Envelope) {
	switch {
	case !r.simulation.capacity.isLimited():
	case r.kind == roleGateway:
		r.chargeCopy(envelope.SizeVT())
	default:
		r.chargeBytes(envelope.SizeVT())
	}
}

// sendWithinCapacity sends envelope after the work of the current step, and after
// the earlier messages of its lane.
func (r *role) sendWithinCapacity(envelope *peerpb.Envelope) {
	s, size := r.simulation, envelope.SizeVT()
	r.chargeCopy(size)
	departureAt := s.now + r.stepWork
	if to := s.nodesByName[envelope.To]; to != nil && to != r.node {
		route := &s.network.links[r.node.index][to.index]
		bandwidth, queueEmptyAt := s.capacity.wanBandwidth, &route.queueEmptyAt[envelope.Lane]
		if to.Region == r.node.Region {
			bandwidth = s.capacity.lanBandwidth
		}
		if *queueEmptyAt-departureAt > maxLinkQueueDelay {
			s.countEvent("messages dropped by a full link")
			return
		}
		departureAt = max(departureAt, *queueEmptyAt) + time.Duration(size)*time.Second/time.Duration(cmp.Or(route.bandwidth, bandwidth))
		*queueEmptyAt = departureAt
		if route.lossRate > 0 && s.random.drawBool(route.lossRate*float64(1+size/packetSize)) {
			departureAt += route.retransmissionDelay
		}
		route.lastDepartureAt[envelope.Lane] = max(route.lastDepartureAt[envelope.Lane], departureAt)
		departureAt = route.lastDepartureAt[envelope.Lane]
	}
	s.scheduleAt(departureAt, func() { s.sendEnvelope(r.node, envelope) })
}
