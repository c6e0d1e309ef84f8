package vfs

import (
	"io/fs"
	"net/url"
	"os"
	"path"
	"strings"
)

// MachineIDVariable names the environment variable with which a platform identifies the machine.
const MachineIDVariable = "MERIDIAN_MACHINE_ID"

// ListHardwareIDs defaults to the permanent addresses of the physical network interfaces. A cloned
// virtual machine gets new ones, and unlike the firmware's UUID they need no privilege.
func (osFS) ListHardwareIDs() []string {
	if id := os.Getenv(MachineIDVariable); id != "" {
		return []string{"machine=" + url.QueryEscape(id)}
	}
	if os.Getenv("KUBERNETES_SERVICE_HOST") != "" {
		return nil // A pod's interfaces need not be its machine's.
	}
	return listHardwareIDs(os.DirFS("/"))
}

// ListUniqueHardwareIDs returns none in a pod, whose MachineIDVariable may be the name of a Kubernetes node.
func (o osFS) ListUniqueHardwareIDs() []string {
	if os.Getenv("KUBERNETES_SERVICE_HOST") != "" {
		return nil
	}
	return o.ListHardwareIDs()
}

func listHardwareIDs(root fs.FS) (addresses []string) {
	const permanentAddressType = "0" // NET_ADDR_PERM in Linux's netdevice.h.
	devices, _ := fs.Glob(root, "sys/class/net/*/device")
	for _, device := range devices {
		readAttribute := func(name string) string {
			data, _ := fs.ReadFile(root, path.Join(path.Dir(device), name))
			return strings.TrimSpace(string(data))
		}
		if address := readAttribute("address"); address != "" && readAttribute("addr_assign_type") == permanentAddressType {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
