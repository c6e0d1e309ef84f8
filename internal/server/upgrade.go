package server

import (
	"fmt"
	"os"
)

// UpgradeVariable selects when an upgrade becomes irreversible. It is no configuration key
// or flag, because the previous release, to which a node may return, rejects unknown ones.
const UpgradeVariable = "MERIDIAN_UPGRADE"

func readUpgradeMode() (isManual bool, err error) {
	switch mode := os.Getenv(UpgradeVariable); mode {
	case "", "automatic":
		return false, nil
	case "manual":
		return true, nil
	default:
		return false, fmt.Errorf("%s (%q) must be automatic or manual", UpgradeVariable, mode)
	}
}
