package netio

import "net/netip"

// Darwin has neither recvmmsg nor sendmmsg, so ListenDatagrams fails there, and nothing uses these types.
const hasDatagramBatches = false

// DatagramRoute is unused on Darwin.
type DatagramRoute struct{}

// Address returns the invalid address.
func (*DatagramRoute) Address() netip.Addr { return netip.Addr{} }

// EncodeSourceAddress returns nil.
func EncodeSourceAddress(netip.Addr) []byte { return nil }

// DatagramBatch is always empty on Darwin.
type DatagramBatch struct{ count int }

// NewDatagramBatch returns an empty batch.
func NewDatagramBatch(_, _ int) *DatagramBatch { return &DatagramBatch{} }

// Receive returns 0.
func (*DatagramBatch) Receive(int) int { return 0 }

// Get returns nil.
func (*DatagramBatch) Get(int) ([]byte, *DatagramRoute) { return nil, nil }

// NextBuffer returns nil.
func (*DatagramBatch) NextBuffer() []byte { return nil }

// Add does nothing.
func (*DatagramBatch) Add(int, *DatagramRoute, []byte) {}

func (*DatagramBatch) send() {}
