package vfs

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestHardwareIDsArePermanentAddressesOfPhysicalInterfaces(t *testing.T) {
	root := fstest.MapFS{"sys/class/net/eth0/device": {}, "sys/class/net/usb0/device": {}}
	for name, addressType := range map[string]string{"eth0": "0", "usb0": "1", "lo": "0"} {
		root["sys/class/net/"+name+"/address"] = &fstest.MapFile{Data: []byte("address-of-" + name + "\n")}
		root["sys/class/net/"+name+"/addr_assign_type"] = &fstest.MapFile{Data: []byte(addressType + "\n")}
	}
	require.Equal(t, []string{"address-of-eth0"}, listHardwareIDs(root))
	delete(root, "sys/class/net/eth0/device") // A container's interface is virtual.
	require.Empty(t, listHardwareIDs(root))
}

func TestPodHasOnlyTheHardwareIDThatItsPlatformSupplies(t *testing.T) {
	t.Setenv("KUBERNETES_SERVICE_HOST", "127.0.0.1")
	t.Setenv(MachineIDVariable, "")
	require.Empty(t, OS.ListHardwareIDs())
	t.Setenv(MachineIDVariable, "rack 1")
	require.Equal(t, []string{"machine=rack+1"}, OS.ListHardwareIDs())
}

func TestOnlyAFileGivesAPodAUniqueHardwareID(t *testing.T) {
	t.Setenv("KUBERNETES_SERVICE_HOST", "127.0.0.1")
	t.Setenv(MachineIDVariable, "node-name")
	require.Empty(t, OS.ListUniqueHardwareIDs())
	path := filepath.Join(t.TempDir(), "id")
	t.Setenv(MachineIDFileVariable, path)
	require.ErrorContains(t, CheckMachineIDFile(), MachineIDFileVariable)
	for content, expected := range map[string][]string{"": nil, "uuid\r\n": {"machine=uuid"}} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		require.NoError(t, CheckMachineIDFile())
		require.Equal(t, expected, OS.ListHardwareIDs())
		require.Equal(t, expected, OS.ListUniqueHardwareIDs())
	}
}
