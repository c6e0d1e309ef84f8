package vfs

import (
	"io/fs"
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

func TestHardwareIDsOmitUSBInterfacesAndPlaceholders(t *testing.T) {
	root := fstest.MapFS{}
	for name, attributes := range map[string]struct{ bus, address string }{
		"enxbe3af2b6059f": {"usb", "be:3a:f2:b6:05:9f"},
		"eth0":            {"pci", "3c:ec:ef:10:00:01"},
		"eth1":            {"virtio", "52:54:00:12:34:56"},
		"eth2":            {"pci", "00:00:00:00:00:00"},
		"eth3":            {"virtio", "52:54:00:9d:41:07"},
	} {
		directory := "sys/class/net/" + name
		root[directory+"/device/subsystem"] = &fstest.MapFile{Mode: fs.ModeSymlink, Data: []byte("../../../../bus/" + attributes.bus)}
		root[directory+"/address"] = &fstest.MapFile{Data: []byte(attributes.address + "\n")}
		root[directory+"/addr_assign_type"] = &fstest.MapFile{Data: []byte("0\n")}
	}
	require.Equal(t, []string{"3c:ec:ef:10:00:01", "52:54:00:9d:41:07"}, listHardwareIDs(root))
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
