package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func addUnknownField[T proto.Message](message T) T {
	message.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	return message
}

func TestUnknownFieldIsRejected(t *testing.T) {
	for name, request := range map[string]*meridianv1.Request{
		"Request":   addUnknownField(&meridianv1.Request{}),
		"Attach":    {Attach: addUnknownField(&meridianv1.Attach{})},
		"ListQuery": {List: addUnknownField(&meridianv1.ListQuery{})},
		"DrainRegion": {Admin: &meridianv1.AdminRequest{
			Action: &meridianv1.AdminRequest_DrainRegion{DrainRegion: addUnknownField(&meridianv1.DrainRegion{})},
		}},
	} {
		require.EqualError(t, ValidateRequestFields(request), "field 99 of "+name+" is unknown: the request needs a newer server")
	}
}

func TestCapabilityStartsAtItsClusterVersion(t *testing.T) {
	released := capabilities
	t.Cleanup(func() { capabilities = released })
	capabilities = []capability{{"waiting", 7, (*meridianv1.Request).GetWait}}

	require.Empty(t, ListCapabilities(6))
	require.ErrorContains(t, CheckCapabilities(&meridianv1.Request{Wait: true}, 6), `no capability "waiting"`)
	require.NoError(t, CheckCapabilities(&meridianv1.Request{}, 6))
	require.Equal(t, []string{"waiting"}, ListCapabilities(7))
	require.NoError(t, CheckCapabilities(&meridianv1.Request{Wait: true}, 7))
}

func TestEveryOperationHasARow(t *testing.T) {
	for number, name := range meridianv1.Operation_name {
		hasNoProperties := name == "OPERATION_UNSPECIFIED" || name == "OPERATION_PING" || name == "OPERATION_SELECT_STREAM"
		require.Equal(t, hasNoProperties, DescribeOperation(meridianv1.Operation(number)) == OperationInfo{}, name)
	}
	for operation, info := range operations {
		_, isNamed := meridianv1.Operation_name[int32(operation)]
		require.Equal(t, isNamed && operation > 0, isKnownOperation(meridianv1.Operation(operation)), operation)
		require.True(t, info.fields&^fieldHost == 0 || info.Right > RightNone, "%s needs no right", meridianv1.Operation(operation))
	}
}
