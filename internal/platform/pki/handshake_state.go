package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"reflect"
)

// smallRecordBufferSize is what crypto/tls allocates for a short record.
const smallRecordBufferSize = bytes.MinRead + 64

// ReleaseHandshakeState frees what a server's TLS 1.3 connection retains only from its handshake: the peer's
// parsed certificates, the exporter secret, and two buffers that the ClientHello has enlarged. That is about 7 KiB,
// and crypto/tls has no call for it.
//
// No goroutine may use stream during the call. Afterwards its ConnectionState cannot export keying material, and has no
// certificates, so GetPeerIdentity rejects it. A field that another Go release lacks is skipped, which costs only memory.
func ReleaseHandshakeState(stream *tls.Conn) {
	if certificates := findPrivateField[[]*x509.Certificate](stream, "peerCertificates"); certificates != nil {
		*certificates = nil
	}
	if exporter := findPrivateField[func(string, []byte, int) ([]byte, error)](stream, "ekm"); exporter != nil {
		*exporter = nil
	}
	for name, capacity := range map[string]int{"hand": 0, "rawInput": smallRecordBufferSize} {
		if buffer := findPrivateField[bytes.Buffer](stream, name); buffer != nil {
			*buffer = *bytes.NewBuffer(append(make([]byte, 0, capacity), buffer.Bytes()...))
		}
	}
}

// findPrivateField returns nil unless stream has a field with that name and the type T.
func findPrivateField[T any](stream *tls.Conn, name string) *T {
	field := reflect.ValueOf(stream).Elem().FieldByName(name)
	if !field.IsValid() || field.Type() != reflect.TypeFor[T]() {
		return nil
	}
	return (*T)(field.Addr().UnsafePointer())
}
