package datagram

import (
	"bytes"
	"slices"

	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"
)

// hasExpectedRecords reports whether each record of datagram is encrypted or belongs to
// a handshake. The library ends a session at any other, although anyone can send one.
func hasExpectedRecords(datagram []byte) bool {
	records, err := recordlayer.UnpackDatagram(datagram)
	return err == nil && !slices.ContainsFunc(records, func(record []byte) bool {
		var header recordlayer.Header
		if header.Unmarshal(record) != nil {
			return true
		}
		if header.ContentType == protocol.ContentTypeChangeCipherSpec { // It is never encrypted.
			return header.Epoch != 0 || !bytes.Equal(record[header.Size():], []byte{1})
		}
		return header.Epoch == 0 && header.ContentType != protocol.ContentTypeHandshake
	})
}
