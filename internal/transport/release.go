package transport

// A peer must run release 0.7.0 or later. An earlier one sends no revocation list in its handshake, so a starting
// node could not tell when it may admit clients.

import (
	"fmt"
	"strings"
)

// releasePrefix starts the process ID of every supported release.
const releasePrefix = "0.7."

// checkRelease returns nil if the process processID of p runs a supported release.
func (p *peer) checkRelease(processID string) error {
	isObsolete := !strings.HasPrefix(processID, releasePrefix)
	if p.isObsolete.Store(isObsolete); isObsolete {
		return fmt.Errorf("node %.80q runs a release before 0.7.0, which cannot be a peer of this one: "+
			"upgrade every node to 0.7.0 first, or stop every node for the upgrade", p.name)
	}
	return nil
}
