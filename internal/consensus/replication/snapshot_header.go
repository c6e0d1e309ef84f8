package replication

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func encodeSnapshotHeader(membership *peerpb.Membership) []byte {
	return protowire.AppendBytes(nil, protocol.Marshal(membership))
}

func decodeSnapshotHeader(data []byte) (membership *peerpb.Membership, state []byte, err error) {
	header, size := protowire.ConsumeBytes(data)
	if size < 0 {
		return nil, nil, fmt.Errorf("membership: %w", protowire.ParseError(size))
	}
	membership = &peerpb.Membership{}
	if err := membership.UnmarshalVT(header); err != nil {
		return nil, nil, fmt.Errorf("membership: %w", err)
	}
	return membership, data[size:], nil
}
