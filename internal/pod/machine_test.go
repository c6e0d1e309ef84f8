package pod

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMachineIDIsFromFirmwareOrTheOperator(t *testing.T) {
	const uuid = "ec2e1916-9099-7caf-fd21-012345abcdef"
	for _, test := range []struct{ systemUUID, annotation, bootID, expectedID string }{
		{"EC2E1916-9099-7CAF-FD21-012345ABCDEF", "", "boot", uuid},
		{uuid, "rack 1", "boot", "rack 1"},
		{"", "rack 1", "boot", "rack 1"},
		{uuid, "", "earlier boot", ""},
		{uuid, "rack 1", "earlier boot", ""},
		{"", "", "boot", ""},
		{"ec2e191690997caffd21012345abcdef", "", "boot", ""},
		{"00000000-0000-0000-0000-000000000000", "", "boot", ""},
		{"FFFFFFFF-FFFF-FFFF-FFFF-FFFFFFFFFFFF", "", "boot", ""},
		{"03000200-0400-0500-0006-000700080009", "", "boot", ""},
		{"12345678-1234-5678-90ab-cddeefaabbcc", "", "boot", ""},
		{"00020003-0004-0005-0006-000700080009", "", "boot", ""},
		{"4C4C4544-0000-2010-8020-80C04F202020", "", "boot", ""},
		{"03020100-0504-0706-0809-0a0b0c0d0e0f", "", "boot", ""},
		{"12345678-1234-1234-1234-123456789abc", "", "boot", ""},
	} {
		var node nodeObject
		node.Metadata.Annotations = map[string]string{MachineIDAnnotation: test.annotation}
		node.Status.NodeInfo.SystemUUID, node.Status.NodeInfo.BootID = test.systemUUID, test.bootID
		id, err := node.getMachineID("boot")
		require.Equal(t, test.expectedID, id, "%+v", test)
		if test.expectedID == "" {
			require.ErrorIs(t, err, ErrMachineUnknown)
		}
	}
}
