package httpapi

import (
	"google.golang.org/protobuf/proto"

	"github.com/cinderholt/meridian/internal/protocol"
)

// binaryCodec is the connect.Codec for gRPC. Unlike the default, it rejects an unknown
// field, so that no call is executed in part.
type binaryCodec struct{}

func (binaryCodec) Name() string { return "proto" }

func (c binaryCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend lets Connect use its pool of buffers.
func (binaryCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(buffer, message.(proto.Message))
}

func (binaryCodec) Unmarshal(data []byte, message any) error {
	if err := proto.Unmarshal(data, message.(proto.Message)); err != nil {
		return err
	}
	return protocol.ValidateKnownFields(message.(proto.Message).ProtoReflect())
}
