package netio

import (
	"net/netip"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hasDatagramBatches = true

// DatagramRoute is where a datagram came from, and so where its reply goes.
type DatagramRoute struct {
	// remote is a sockaddr_in or a sockaddr_in6.
	remote     unix.RawSockaddrInet6
	descriptor int32
}

// Address returns the remote IP address, without a zone and not mapped.
func (r *DatagramRoute) Address() netip.Addr {
	if r.remote.Family == unix.AF_INET {
		return netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(&r.remote)).Addr)
	}
	return netip.AddrFrom16(r.remote.Addr).Unmap()
}

// EncodeSourceAddress returns the argument of DatagramBatch.Add that selects local as the source address.
// Only a socket that is bound to all addresses needs it.
func EncodeSourceAddress(local netip.Addr) []byte {
	if local = local.Unmap(); local.Is4() {
		return unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: local.As4()})
	}
	return unix.PktInfo6(&unix.Inet6Pktinfo{Addr: local.As16()})
}

// messageHeader is the kernel's mmsghdr.
type messageHeader struct {
	unix.Msghdr
	size uint32
}

// DatagramBatch holds the datagrams of one recvmmsg, or of one sendmmsg. One batch serves only one of them.
type DatagramBatch struct {
	count   int
	headers []messageHeader
	vectors []unix.Iovec
	routes  []DatagramRoute
	buffers [][]byte
}

// NewDatagramBatch returns an empty batch for up to maxCount datagrams of up to maxSize bytes.
func NewDatagramBatch(maxCount, maxSize int) *DatagramBatch {
	b := &DatagramBatch{
		headers: make([]messageHeader, maxCount), vectors: make([]unix.Iovec, maxCount), routes: make([]DatagramRoute, maxCount),
		buffers: slices.Collect(slices.Chunk(make([]byte, maxCount*maxSize), maxSize)),
	}
	for index := range maxCount {
		b.vectors[index].Base = &b.buffers[index][0]
		b.vectors[index].SetLen(maxSize)
		b.headers[index].Msghdr = unix.Msghdr{
			Name: (*byte)(unsafe.Pointer(&b.routes[index].remote)), Namelen: unix.SizeofSockaddrInet6, Iov: &b.vectors[index], Iovlen: 1,
		}
	}
	return b
}

// Receive replaces the batch's datagrams with those that descriptor has, and returns their number.
// It does not block. A datagram that is too large is truncated.
func (b *DatagramBatch) Receive(descriptor int) int {
	b.count = b.transferMessages(unix.SYS_RECVMMSG, descriptor, b.headers)
	for index := range b.count {
		b.routes[index].descriptor = int32(descriptor)
	}
	return b.count
}

// Get returns a received datagram.
func (b *DatagramBatch) Get(index int) ([]byte, *DatagramRoute) {
	return b.buffers[index][:b.headers[index].size], &b.routes[index]
}

// NextBuffer returns the memory in which the caller must encode the datagram for Add.
func (b *DatagramBatch) NextBuffer() []byte { return b.buffers[b.count] }

// Add adds the first size bytes of NextBuffer. source is nil, or from EncodeSourceAddress.
func (b *DatagramBatch) Add(size int, route *DatagramRoute, source []byte) {
	b.routes[b.count], b.headers[b.count].Control = *route, unsafe.SliceData(source)
	b.vectors[b.count].SetLen(size)
	b.headers[b.count].SetControllen(len(source))
	b.count++
}

// send uses the first datagram's socket for all.
func (b *DatagramBatch) send() {
	for sentCount := 0; sentCount < b.count; {
		sentCount += max(1, b.transferMessages(unix.SYS_SENDMMSG, int(b.routes[0].descriptor), b.headers[sentCount:b.count]))
	}
}

// transferMessages returns 0 after an error.
func (*DatagramBatch) transferMessages(call uintptr, descriptor int, headers []messageHeader) int {
	count, _, errno := unix.RawSyscall6(call, uintptr(descriptor), uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
}
