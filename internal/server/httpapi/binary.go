package httpapi

import (
	"google.golang.org/protobuf/proto"

	"github.com/cinderholt/meridian/internal/protocol"
)

// binaryCodec is the connect.Codec for gRPC. Unlike the default, it rejects an unknown
// field, so that no call is executed in part.
type binaryCodec struct {
	queue *decodingQueue
	// allowsUnknownFields is for the standard services, whose clients may have later definitions.
	allowsUnknownFields bool
}

func (binaryCodec) Name() string { return "proto" }

func (c binaryCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend lets Connect use its pool of buffers.
func (binaryCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(buffer, message.(proto.Message))
}

func (c binaryCodec) Unmarshal(data []byte, message any) error {
	return c.queue.decodeMessage(func(data []byte, message proto.Message) error {
		if err := proto.Unmarshal(data, message); err != nil || c.allowsUnknownFields {
			return err
		}
		return protocol.ValidateKnownFields(message.ProtoReflect())
	}, data, message)
}
