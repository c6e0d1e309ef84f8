package protocol

// Nearly all messages are acquires, releases and their answers, which have only the first few fields of a Request
// or a Response. The generated code tests or dispatches on every field, and was a fifth of a leader's apply.
// These functions take those fields in their order, and leave anything else to that code (journal/cheaper-apply.md).

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

const (
	varintType  = byte(protowire.VarintType)
	fixed64Type = byte(protowire.Fixed64Type)
	bytesType   = byte(protowire.BytesType)

	continuationBit  = 0x80
	continuationBits = 0x8080808080808080
)

// MergeRequest has the same effect and result as request.UnmarshalVTUnsafe(message).
func MergeRequest(request *meridianv1.Request, message []byte) error {
	message = cutVarintField(message, 1, &request.Id)
	if len(message) >= 2 && message[0] == 2<<3|varintType && message[1] < continuationBit {
		request.Operation, message = meridianv1.Operation(message[1]), message[2:]
	}
	message = cutStringField(message, 3, &request.Namespace)
	message = cutStringField(message, 4, &request.Name)
	if len(message) >= 9 && message[0] == 5<<3|fixed64Type {
		request.SessionId, message = binary.LittleEndian.Uint64(message[1:]), message[9:]
	}
	message = cutVarintField(message, 6, &request.Incarnation)
	message = cutVarintField(message, 7, &request.AcquireId)
	token := uint64(request.Token)
	message = cutVarintField(message, 8, &token)
	if request.Token = int64(token); len(message) == 0 {
		return nil
	}
	return request.UnmarshalVTUnsafe(message)
}

// cutStringField returns message unchanged unless that starts with the field, and its length has one byte.
func cutStringField(message []byte, number byte, value *string) (rest []byte) {
	if len(message) < 3 || message[0] != number<<3|bytesType || message[1]-1 >= continuationBit-1 || int(message[1]) > len(message)-2 {
		return message
	}
	*value = unsafe.String(&message[2], message[1])
	return message[2+int(message[1]):]
}

// cutVarintField returns message unchanged unless that starts with the field.
func cutVarintField(message []byte, number byte, value *uint64) (rest []byte) {
	if len(message) == 0 || message[0] != number<<3|varintType {
		return message
	}
	return cutVarint(message, value)
}

// cutVarint decodes what follows the tag at the start of field, unless that is malformed.
func cutVarint(field []byte, value *uint64) (rest []byte) {
	if len(field) >= 10 { // Up to nine bytes are decoded without a branch on their number.
		word := binary.LittleEndian.Uint64(field[1:])
		if ends := ^word & continuationBits; ends != 0 {
			*value = joinVarintGroups(word & (ends ^ (ends - 1)))
			return field[2+bits.TrailingZeros64(ends)/8:]
		} else if field[9] < continuationBit {
			*value = joinVarintGroups(word) | uint64(field[9])<<56
			return field[10:]
		}
	}
	decoded, size := protowire.ConsumeVarint(field[1:])
	if size < 0 {
		return field
	}
	*value = decoded
	return field[1+size:]
}

// joinVarintGroups concatenates the low seven bits of each byte.
func joinVarintGroups(word uint64) uint64 {
	word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	return word&0x000000000fffffff | word&0x0fffffff00000000>>4
}

// The fields of a Response from laterFieldsOffset on are those with a number above 5.
const (
	laterFieldsOffset = unsafe.Offsetof(meridianv1.Response{}.Event)
	laterFieldsSize   = unsafe.Sizeof(meridianv1.Response{}) - laterFieldsOffset
)

var zeroFields [laterFieldsSize]byte

// AppendResponse has the same result as AppendItem.
func AppendResponse(buffer []byte, response *meridianv1.Response) []byte {
	if !bytes.Equal(unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(response), laterFieldsOffset)), laterFieldsSize), zeroFields[:]) {
		return AppendItem(buffer, response)
	}
	buffer = append(buffer, itemTag, 0) // Five varints need no second byte for their length.
	start := len(buffer)
	buffer = appendVarintField(buffer, 1, response.Id)
	buffer = appendVarintField(buffer, 2, uint64(response.Status))
	buffer = appendVarintField(buffer, 3, uint64(response.Token))
	buffer = appendVarintField(buffer, 4, response.Incarnation)
	buffer = appendVarintField(buffer, 5, uint64(response.ValidityMs))
	buffer[start-1] = byte(len(buffer) - start)
	return buffer
}

func appendVarintField(buffer []byte, number byte, value uint64) []byte {
	if value == 0 {
		return buffer
	}
	return protowire.AppendVarint(append(buffer, number<<3|varintType), value)
}
