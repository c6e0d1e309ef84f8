package lockstate

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// maxGroupSize bounds the memory of a replica, and the time to replace one. It is
// part of the rules for applying an entry, so a change needs a new format version.
const maxGroupSize = 896 << 20

// GetStateSize describes the group's size to an operator. getName names an identity.
func (s *State) GetStateSize(getName func(protocol.IdentityID) string) *meridianv1.StateSize {
	described := &meridianv1.StateSize{
		Bytes: uint64(s.capacity.Size), MaxBytes: uint64(s.capacity.MaxSize), IdentityShareBytes: uint64(s.capacity.GetIdentityShare()),
	}
	var largest protocol.IdentityID
	for identity, size := range s.capacity.SizesByIdentity.Flush() {
		if largestSize := s.capacity.SizesByIdentity.Flush()[largest]; size > largestSize || size == largestSize && identity < largest {
			largest = identity
		}
	}
	if size := s.capacity.SizesByIdentity.Flush()[largest]; size > 0 {
		described.LargestIdentityName, described.LargestIdentityBytes = getName(largest), uint64(size)
	}
	return described
}

// recountCapacity counts every table, import and copy.
func (s *State) recountCapacity() {
	s.capacity.Size, s.capacity.SizesByIdentity = 0, lockstore.IdentitySizes{}
	for _, table := range s.tables {
		s.countStore(table.Store, 1)
	}
	for _, arriving := range s.imports {
		s.countStore(arriving.table, 1)
	}
	for _, held := range s.copies {
		for _, version := range held.listVersions() {
			s.countStore(version.records, 1)
		}
	}
}

// countStore must follow the addition (sign 1) or removal (sign -1) of a table, an import or a copy.
func (s *State) countStore(records *lockstore.Store, sign int) {
	if records.Capacity = &s.capacity; sign < 0 {
		records.Capacity = &lockstore.GroupCapacity{}
	}
	s.capacity.Size += sign * records.Size
	for identity, size := range records.SizesByIdentity.Flush() {
		s.capacity.SizesByIdentity.AddSize(identity, sign*size)
	}
}
