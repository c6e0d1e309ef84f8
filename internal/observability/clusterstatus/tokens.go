package clusterstatus

import (
	"fmt"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func (b *builder) checkTokenLead(globalLeader *meridianv1.NodeStatus) {
	if globalLeader.GetTokensAheadOfClock() {
		b.addWarning(SeverityWarning, "tokens_ahead_of_clock", "global",
			fmt.Sprintf("the token ranges end at %d, ahead of the voters' wall clocks, so a restore could repeat tokens", b.directory.GetTokenLimit()),
			"check those clocks; take a new backup, with which a restore requires `meridian init --token-floor`")
	}
}
