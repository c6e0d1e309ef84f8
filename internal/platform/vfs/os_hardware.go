package vfs

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
)

const (
	// MachineIDVariable names the environment variable with which a platform identifies the machine.
	MachineIDVariable = "MERIDIAN_MACHINE_ID"
	// MachineIDFileVariable takes precedence. It names a file with that ID, which is empty for an unknown machine.
	MachineIDFileVariable = "MERIDIAN_MACHINE_ID_FILE"
)

// ListHardwareIDs defaults to the permanent addresses of the physical network interfaces. A cloned
// virtual machine gets new ones, and unlike the firmware's UUID they need no privilege.
func (osFS) ListHardwareIDs() []string {
	if path := os.Getenv(MachineIDFileVariable); path != "" {
		id, _ := os.ReadFile(path) // CheckMachineIDFile reports the error. An unknown machine is safe.
		return formatMachineID(strings.TrimSpace(string(id)))
	}
	if id := os.Getenv(MachineIDVariable); id != "" || isInPod() {
		return formatMachineID(id) // A pod's interfaces need not be its machine's.
	}
	return listHardwareIDs(os.DirFS("/"))
}

// ListUniqueHardwareIDs omits a pod's MachineIDVariable, which the chart of 0.6.0 sets to the name of a Kubernetes node.
func (o osFS) ListUniqueHardwareIDs() []string {
	if isInPod() && os.Getenv(MachineIDFileVariable) == "" {
		return nil
	}
	return o.ListHardwareIDs()
}

// CheckMachineIDFile fails if MachineIDFileVariable names an unreadable file.
func CheckMachineIDFile() error {
	if path := os.Getenv(MachineIDFileVariable); path != "" {
		if _, err := os.ReadFile(path); err != nil {
			return fmt.Errorf("%s: %w", MachineIDFileVariable, err)
		}
	}
	return nil
}

// ReadBootID returns the kernel's ID of the current boot.
func ReadBootID() (string, error) {
	id, err := readBootID()
	return strings.TrimSpace(id), err
}

func isInPod() bool { return os.Getenv("KUBERNETES_SERVICE_HOST") != "" }

func formatMachineID(id string) []string {
	if id == "" {
		return nil
	}
	return []string{"machine=" + url.QueryEscape(id)}
}

// placeholderAddressPrefixes start the defaults of hypervisors and of unprogrammed adapters, and common examples.
var placeholderAddressPrefixes = []string{
	"00:00:00:", "02:00:00:00:00:", "ff:ff:ff:", "52:54:00:12:34:", "88:88:88:88:87:88", "00:a0:c9:00:00:",
	"00:01:02:03:04:", "00:11:22:33:44:", "12:34:56:78:", "aa:bb:cc:dd:ee:", "de:ad:be:ef:",
}

func isPlaceholderAddress(address string) bool {
	return address == "" ||
		slices.ContainsFunc(placeholderAddressPrefixes, func(prefix string) bool { return strings.HasPrefix(address, prefix) })
}

func listHardwareIDs(root fs.FS) (addresses []string) {
	const permanentAddressType = "0" // NET_ADDR_PERM in Linux's netdevice.h.
	devices, _ := fs.Glob(root, "sys/class/net/*/device")
	for _, device := range devices {
		readAttribute := func(name string) string {
			data, _ := fs.ReadFile(root, path.Join(path.Dir(device), name))
			return strings.TrimSpace(string(data))
		}
		// The USB interface of a management controller has one address on all boards of some vendors, and an adapter can move.
		bus, _ := fs.ReadLink(root, path.Join(device, "subsystem"))
		address := readAttribute("address")
		if readAttribute("addr_assign_type") == permanentAddressType && path.Base(bus) != "usb" && !isPlaceholderAddress(address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
