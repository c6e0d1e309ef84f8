package storage

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
)

const (
	formatVersion = 1
	segmentMagic  = "MRDL"
	snapshotMagic = "MRDS"

	// headerPrefixSize covers the magic, the version and the body length.
	headerPrefixSize = 12
	checksumSize     = 4
)

var (
	byteOrder  = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// segmentHeader is stored as is: its fields and their order are the disk format.
type segmentHeader struct {
	Sequence uint64
	// Salt starts each record. It is new for each use of a file.
	Salt uint64
	// PreviousEnd is the offset after the last record of the previous segment.
	PreviousEnd int64
}

// snapshotHeader is stored as is: its fields and their order are the disk format.
type snapshotHeader struct {
	Position raftlog.Position
	// HardState applies if no record follows the snapshot.
	HardState HardState
	// Recovery starts in segment StartSequence at StartOffset. An offset of 0
	// means the first record.
	StartSequence uint64
	StartOffset   int64
}

// formatIdentity returns the identity as headers store it. The encoding is
// injective, so it is compared without being parsed.
func formatIdentity(identity Identity) string {
	return fmt.Sprintf("cluster=%+q generation=%d group=%+q node=%+q",
		identity.Cluster, identity.Generation, identity.Group, identity.Node)
}

func encodeHeader[Fields segmentHeader | snapshotHeader](magic string, identity Identity, fields Fields) []byte {
	body, err := binary.Append(nil, byteOrder, fields)
	if err != nil {
		panic(err) // Both header types have a fixed size.
	}
	body = append(body, formatIdentity(identity)...)
	header := byteOrder.AppendUint32([]byte(magic), formatVersion)
	header = append(byteOrder.AppendUint32(header, uint32(len(body))), body...)
	return byteOrder.AppendUint32(header, crc32.Checksum(header, castagnoli))
}

// decodeHeader returns the header at the start of file, and its size. It checks
// the checksum first, so that damage is never reported as another version or
// identity.
func decodeHeader[Fields segmentHeader | snapshotHeader](file []byte, magic string, identity Identity) (fields Fields, size int64, err error) {
	if len(file) < headerPrefixSize || string(file[:len(magic)]) != magic {
		return fields, 0, fmt.Errorf("%w: file of %d bytes has no %s header", ErrCorrupt, len(file), magic)
	}
	bodyEnd := headerPrefixSize + int64(byteOrder.Uint32(file[8:]))
	size = bodyEnd + checksumSize
	if size > int64(len(file)) || crc32.Checksum(file[:bodyEnd], castagnoli) != byteOrder.Uint32(file[bodyEnd:]) {
		return fields, 0, fmt.Errorf("%w: header checksum mismatch", ErrCorrupt)
	}
	if version := byteOrder.Uint32(file[4:]); version != formatVersion {
		return fields, 0, fmt.Errorf("%w: found %d, expected %d", ErrUnsupportedVersion, version, formatVersion)
	}
	body := file[headerPrefixSize:bodyEnd]
	fieldsSize, err := binary.Decode(body, byteOrder, &fields)
	if err != nil {
		return fields, 0, fmt.Errorf("%w: header body of %d bytes: %w", ErrCorrupt, len(body), err)
	}
	if found, expected := string(body[fieldsSize:]), formatIdentity(identity); found != expected {
		return fields, 0, fmt.Errorf("%w: found %s, expected %s", ErrIdentityMismatch, found, expected)
	}
	return fields, size, nil
}
