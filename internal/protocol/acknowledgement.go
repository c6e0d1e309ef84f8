package protocol

import "google.golang.org/protobuf/encoding/protowire"

// The numbers of meridianv1.Response's fields.
const (
	responseIDField       protowire.Number = 1
	responseValidityField protowire.Number = 5
)

// IsAcknowledgement reports whether items is one successful response with no result but a validity, such as that to a RELEASE.
func IsAcknowledgement(items []byte) bool {
	fields, rest, err := CutItem(items)
	if err != nil || len(rest) > 0 {
		return false
	}
	for len(fields) > 0 {
		number, _, size := protowire.ConsumeField(fields)
		if number != responseIDField && number != responseValidityField { // It is 0 after an error.
			return false
		}
		fields = fields[size:]
	}
	return true
}
