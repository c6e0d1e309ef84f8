package vfs

import (
	"io/fs"
	"os"
	"path"
	"strings"
)

// ListHardwareIDs returns the permanent addresses of the physical network interfaces. A cloned
// virtual machine gets new ones, and unlike the firmware's UUID they need no privilege.
func (osFS) ListHardwareIDs() []string {
	if os.Getenv("KUBERNETES_SERVICE_HOST") != "" {
		return nil // A pod may start on any machine.
	}
	return listHardwareIDs(os.DirFS("/"))
}

func listHardwareIDs(root fs.FS) (addresses []string) {
	for _, containerFile := range []string{".dockerenv", "run/.containerenv"} {
		if _, err := fs.Stat(root, containerFile); err == nil {
			return nil
		}
	}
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
