package legacytable

import (
	"github.com/planetscale/vtprotobuf/protohelpers"
	"google.golang.org/protobuf/encoding/protowire"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// singleUseVersion adds Request.single_use and Session.used_acquire_ids.
	singleUseVersion = 2
	// valueSequenceVersion adds both fields named value_sequence.
	valueSequenceVersion = 3
	// rejectedReleaseVersion adds Lock.rejected_release_sequence.
	rejectedReleaseVersion = 5
	// From cancelWithoutRenewalVersion on, no replica counts a CANCEL with existing_only as a renewal.
	cancelWithoutRenewalVersion = 5
	// WholeCancellationVersion is the first in which a CANCEL with single_use also releases the locks of its grant that it omits.
	WholeCancellationVersion = 5
	// anyIncarnationVersion adds protocol.AnyIncarnation.
	anyIncarnationVersion = 5
	// knownFieldsVersion is the first version whose gateways reject unknown request fields.
	knownFieldsVersion = 3
	tombstoneVersion   = 5
	// GrantRevocationVersion adds Lock.revoked.
	GrantRevocationVersion = 4
)

// lastRequestFields has the highest field number of Request that each earlier version's release knows.
var lastRequestFields = [knownFieldsVersion]protowire.Number{1: 20, 2: 21}

// DecodeRequest reports whether the release of version would execute item. Its gateways
// forward a later field with any wire type, and its replicas ignore that field.
func DecodeRequest(request *meridianv1.Request, item []byte, version uint32) (isValid bool) {
	if version >= knownFieldsVersion {
		return protocol.MergeRequest(request, item) == nil
	}
	for len(item) > 0 {
		size, err := protohelpers.Skip(item)
		if err != nil || size > len(item) {
			return false
		}
		if number, _, _ := protowire.ConsumeTag(item); request.UnmarshalVTUnsafe(item[:size]) != nil && number <= lastRequestFields[version] {
			return false
		}
		item = item[size:]
	}
	request.SingleUse = request.SingleUse && version >= singleUseVersion
	if version < valueSequenceVersion {
		request.ValueSequence = 0
	}
	return true
}
