package netio

import (
	"crypto/tls"

	"github.com/cinderholt/meridian/internal/platform/cpucache"
)

// Footprints lists the memory that reading and writing one connection use. On a sparse connection
// none of it is cached, and each step would otherwise be a chain of about ten cache misses.
type Footprints struct{ Read, Write cpucache.Footprint }

// AddShared adds an object that both directions use. See cpucache.Footprint.AddObject.
func (f *Footprints) AddShared(root any, fieldNames ...string) {
	f.Read.AddObject(root, fieldNames...)
	f.Write.AddObject(root, fieldNames...)
}

// AddTLS adds the record layer of stream, whose handshake must be complete.
func (f *Footprints) AddTLS(stream *tls.Conn) {
	f.AddShared(stream)
	f.Read.AddObject(stream, "rawInput", "buf")
	f.Read.AddObject(stream, "in", "cipher")
	f.Read.AddObject(stream, "in", "cipher", "aead")
	f.Write.AddObject(stream, "out", "cipher")
	f.Write.AddObject(stream, "out", "cipher", "aead")
}

// AddConn adds conn, which then prefetches f.Read after each wait for input.
func (f *Footprints) AddConn(conn *Conn) {
	f.AddShared(conn)
	f.AddShared(conn.socket)
	f.AddShared(conn.socket.raw)
	f.AddShared(conn.socket.raw, "fd")
	f.Write.AddObject(conn.socket, "write", "run")
	conn.socket.read.footprint = &f.Read
}
