package transport

import "sync/atomic"

type counters struct {
	sentMessages, sentBytes, writes             atomic.Uint64
	receivedMessages, receivedBytes             atomic.Uint64
	droppedFull, droppedStale, droppedInvalid   atomic.Uint64
	relayed, forwarded, copiedMessages          atomic.Uint64
	connections, dialFailures, rejectedIncoming atomic.Uint64
	inactivityPeriods                           atomic.Uint64
	datagramSessions, forwardedDatagrams        atomic.Uint64
	sentDatagrams, sentDatagramBytes            atomic.Uint64
}

// GetCounters returns totals since Start, by metric name.
func (t *Transport) GetCounters() map[string]uint64 {
	c := &t.counters
	return map[string]uint64{
		"transport_sent_messages":       c.sentMessages.Load(),
		"transport_sent_bytes":          c.sentBytes.Load(),
		"transport_writes":              c.writes.Load(),
		"transport_received_messages":   c.receivedMessages.Load(),
		"transport_received_bytes":      c.receivedBytes.Load(),
		"transport_dropped_queue_full":  c.droppedFull.Load(),
		"transport_dropped_stale":       c.droppedStale.Load(),
		"transport_dropped_invalid":     c.droppedInvalid.Load(),
		"transport_relayed_messages":    c.relayed.Load(),
		"transport_forwarded_messages":  c.forwarded.Load(),
		"transport_copied_messages":     c.copiedMessages.Load(),
		"transport_dialled_connections": c.connections.Load(),
		"transport_dial_failures":       c.dialFailures.Load(),
		"transport_rejected_handshakes": c.rejectedIncoming.Load(),
		"transport_link_silences":       c.inactivityPeriods.Load(),
		"transport_datagram_sessions":   c.datagramSessions.Load(),
		"transport_sent_datagrams":      c.sentDatagrams.Load(),
		"transport_sent_datagram_bytes": c.sentDatagramBytes.Load(),
		"transport_forwarded_datagrams": c.forwardedDatagrams.Load(),
	}
}
