package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestGatewayListsCapabilitiesAndRejectsNewerRequests(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	connection := c.newClient(usEast)
	capabilities, err := connection.ListCapabilities(c.ctx)
	require.NoError(t, err)
	require.Subset(t, capabilities, []string{"strict-requests", "final-try"})

	creation := &meridianv1.CreateNamespace{Name: "newer", Region: usEast}
	creation.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	_, err = connection.Admin(c.ctx, &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_CreateNamespace{CreateNamespace: creation}})
	require.ErrorContains(t, err, "needs a newer server")
}
