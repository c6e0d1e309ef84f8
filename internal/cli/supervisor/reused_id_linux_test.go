package supervisor

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// This test is not parallel, because it kills every child of the test process.
func TestDescendantWithTheIDOfAnEndedProcessIsKilled(t *testing.T) {
	children := []*exec.Cmd{exec.CommandContext(t.Context(), "sleep", "10"), exec.CommandContext(t.Context(), "sleep", "10")}
	for _, child := range children {
		require.NoError(t, child.Start())
	}
	scanner.unrelated = map[int]bool{children[0].Process.Pid: true}
	killDescendants()
	for _, child := range children {
		require.ErrorContains(t, child.Wait(), "killed")
	}
}
