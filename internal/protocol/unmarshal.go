package protocol

import (
	"encoding/binary"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// UnmarshalRequest has the same effect as request.UnmarshalVTUnsafe(message). Encoders write
// fields in the order of their numbers, so it reads the first eight without a dispatch
// on each tag. Whatever remains, valid or not, goes to the generated decoder.
func UnmarshalRequest(request *meridianv1.Request, message []byte) error {
	message = cutVarintField(message, 1, &request.Id)
	message = cutVarintField(message, 2, &request.Operation)
	message = cutShortStringField(message, 3, &request.Namespace)
	message = cutShortStringField(message, 4, &request.Name)
	if len(message) > 8 && message[0] == encodeTag(5, protowire.Fixed64Type) {
		request.SessionId, message = binary.LittleEndian.Uint64(message[1:]), message[9:]
	}
	message = cutVarintField(message, 6, &request.Incarnation)
	message = cutVarintField(message, 7, &request.AcquireId)
	if message = cutVarintField(message, 8, &request.Token); len(message) == 0 {
		return nil
	}
	return request.UnmarshalVTUnsafe(message)
}

// encodeTag requires number < 16.
func encodeTag(number byte, wireType protowire.Type) byte { return number<<3 | byte(wireType) }

// cutVarintField returns message unchanged unless it starts with a valid field of that number.
func cutVarintField[T ~int32 | ~int64 | ~uint64](message []byte, number byte, field *T) []byte {
	if len(message) > 0 && message[0] == encodeTag(number, protowire.VarintType) {
		if value, size := protowire.ConsumeVarint(message[1:]); size > 0 {
			*field = T(value)
			return message[1+size:]
		}
	}
	return message
}

// cutShortStringField is like cutVarintField, for a string of less than 128 bytes. *field aliases message.
func cutShortStringField(message []byte, number byte, field *string) []byte {
	if len(message) > 2 && message[0] == encodeTag(number, protowire.BytesType) {
		if size := int(message[1]); size < 0x80 && size <= len(message)-2 {
			*field = unsafe.String(&message[2], size)
			return message[2+size:]
		}
	}
	return message
}
