package vfs

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestHardwareIDsArePermanentAddressesOutsideAContainer(t *testing.T) {
	root := fstest.MapFS{"sys/class/net/eth0/device": {}, "sys/class/net/usb0/device": {}}
	for name, addressType := range map[string]string{"eth0": "0", "usb0": "1", "lo": "0"} {
		root["sys/class/net/"+name+"/address"] = &fstest.MapFile{Data: []byte("address-of-" + name + "\n")}
		root["sys/class/net/"+name+"/addr_assign_type"] = &fstest.MapFile{Data: []byte(addressType + "\n")}
	}
	require.Equal(t, []string{"address-of-eth0"}, listHardwareIDs(root))
	root[".dockerenv"] = &fstest.MapFile{}
	require.Empty(t, listHardwareIDs(root))
}
