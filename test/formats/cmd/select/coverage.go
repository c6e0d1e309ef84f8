package main

import (
	"hash/crc32"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// fieldUse is a field that is set. Each value of an enum counts separately.
type fieldUse struct {
	field     protoreflect.FieldDescriptor
	enumValue protoreflect.EnumNumber
}

// feature is a field of an entry, a field of a loaded state, or the pair of a field
// of an entry and a field of the state that the entry changes.
type feature struct {
	version      uint32
	entry, state fieldUse
}

// coverage is what the selected transitions contain.
type coverage struct {
	features map[feature]bool
	fields   map[protoreflect.FieldDescriptor]bool
}

func newCoverage() coverage {
	return coverage{map[feature]bool{}, map[protoreflect.FieldDescriptor]bool{}}
}

// addTransition reports whether transition has a new feature.
func (c coverage) addTransition(transition decodedTransition) bool {
	previousCount := len(c.features)
	before, entry, after := c.checksumFields(transition.before), c.checksumFields(transition.entry), c.checksumFields(transition.after)
	changed := []fieldUse{{}}
	for use := range before {
		c.features[feature{version: transition.version, state: use}] = true
		if _, isSet := after[use]; !isSet {
			changed = append(changed, use)
		}
	}
	for use, checksum := range after {
		if before[use] != checksum {
			changed = append(changed, use)
		}
	}
	for entryUse := range entry {
		for _, stateUse := range changed {
			c.features[feature{transition.version, entryUse, stateUse}] = true
		}
	}
	return len(c.features) > previousCount
}

// checksumFields returns a checksum of the values of each field that messages set.
func (c coverage) checksumFields(messages []proto.Message) map[fieldUse]uint32 {
	checksums := map[fieldUse]uint32{}
	var visit func(protoreflect.FieldDescriptor, protoreflect.Value) bool
	visit = func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		c.fields[field] = true
		switch typed := value.Interface().(type) {
		case protoreflect.List:
			for i := range typed.Len() {
				visit(field, typed.Get(i))
			}
		case protoreflect.Message:
			checksums[fieldUse{field: field}]++
			typed.Range(visit)
		case protoreflect.EnumNumber:
			checksums[fieldUse{field, typed}]++
		default:
			checksums[fieldUse{field: field}] += crc32.ChecksumIEEE([]byte(value.String()))
		}
		return true
	}
	for _, message := range messages {
		message.ProtoReflect().Range(visit)
	}
	return checksums
}

// listUnsetFields returns the fields that no transition sets, of the messages that occur.
func (c coverage) listUnsetFields() (names []protoreflect.FullName) {
	for field := range c.fields {
		siblings := field.ContainingMessage().Fields()
		for i := range siblings.Len() {
			if !c.fields[siblings.Get(i)] {
				names = append(names, siblings.Get(i).FullName())
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
