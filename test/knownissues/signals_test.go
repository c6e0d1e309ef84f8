package knownissues

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

func TestLockedCommandInheritsIgnoredSignals(t *testing.T) {
	const script = `trap '' TERM QUIT PIPE; exec "$0" lock us-east/job --wait-for-availability -- ` +
		`sh -c 'echo started; for name in TERM QUIT PIPE; do kill -$name $$; done; echo finished'`
	t.Parallel()
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	shell := exec.CommandContext(c.ctx, "sh", "-c", script, meridianBinary)
	shell.Env = c.newCommand().Env
	output, err := shell.Output()
	require.Contains(t, string(output), "started")
	knownissuetest.ExpectFailure(t, err, "^exit status 143$|^signal: terminated$")
}
