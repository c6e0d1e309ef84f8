package access

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
)

func TestStatusNamesOtherIdentitiesOnlyToAReaderOfEverything(t *testing.T) {
	controller := NewController(&config.Config{Access: []config.AccessRule{
		{Identity: "monitoring", Namespaces: []string{"*"}, Rights: []string{"read"}},
		{Identity: "*", Namespaces: []string{"orders"}, Rights: []string{"admin"}},
	}}, true)
	for identity, expectedName := range map[string]string{"monitoring": "settlement", "settlement": "settlement", "reports": ""} {
		status := &meridianv1.NodeStatus{IdentityName: "settlement", StateSize: &meridianv1.StateSize{LargestIdentityName: "settlement"}}
		controller.GetIdentity(identity).Rights().FilterAdminResponse(&meridianv1.AdminResponse{NodeStatus: status})
		require.Equal(t, expectedName, status.IdentityName, identity)
		require.Equal(t, expectedName, status.StateSize.LargestIdentityName, identity)
	}
}
