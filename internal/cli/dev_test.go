package cli

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQuoteShellWordRoundTripsThroughShell(t *testing.T) {
	for _, value := range []string{"", "/plain/path", "two words", "it's", `"$HOME" \ $(echo x) *`, "line\nbreak\n", "~", "données"} {
		output, err := exec.CommandContext(t.Context(), "sh", "-c", "export VALUE="+quoteShellWord(value)+`; printf %s "$VALUE"`).Output()
		require.NoError(t, err)
		require.Equal(t, value, string(output))
	}
}
