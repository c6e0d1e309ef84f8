package delegation

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestViolatedInvariantStopsTheVoter(t *testing.T) {
	f := newFixture(t)
	f.revokeLease("b")
	for expectedMessage, corrupt := range map[string]func(*meridianv1.Directory){
		"has no renewal quorum":        func(d *meridianv1.Directory) { d.Groups[0].Leases[0].Terms.RenewalQuorum = 0 },
		"exceeds the longest duration": func(d *meridianv1.Directory) { d.LongestDurationMs-- },
		"returned to an earlier epoch": func(d *meridianv1.Directory) { d.Groups[0].Leases[0].Epoch-- },
		"left its revocation":          func(d *meridianv1.Directory) { d.Groups[1].Leases[0].Revoked = false },
		"changed its terms":            func(d *meridianv1.Directory) { d.Groups[0].Leases[0].Terms.RenewalQuorum = 1 },
		"within an epoch":              func(d *meridianv1.Directory) { d.Namespaces[0].Group = "c" },
		"left an unexpired lease":      func(d *meridianv1.Directory) { d.Namespaces[1].Group = "" },
	} {
		t.Run(expectedMessage, func(t *testing.T) {
			next := transition{State: f.state.CloneVT(), index: f.index + 1}
			corrupt(next.Directory)
			defer func() { require.Contains(t, recover(), expectedMessage) }()
			next.assertInvariants(f.state, &Command{})
		})
	}
}
