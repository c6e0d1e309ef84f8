package workload

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/test/conformance/command"
)

func TestDriverExitErrorHasTheStatusAndTheLastOutput(t *testing.T) {
	for name, test := range map[string]struct{ script, expectedStatus, expectedOutput string }{
		"signal":              {`kill -KILL $$`, "signal: killed", ""},
		"uncaught exception":  {`echo Exception in main >&2; exit 1`, "exit status 1", "Exception in main"},
		"crash report":        {`echo '# A fatal error'; exit 134`, "exit status 134", "# A fatal error"},
		"long standard error": {`printf '%09000d' 0 >&2; echo last line >&2; exit 2`, "exit status 2", "last line"},
		"invalid output":      {`echo warning; while read -r line; do :; done`, "exit status 0", "warning"},
	} {
		t.Run(name, func(t *testing.T) {
			var driver driverCaller
			var log strings.Builder
			require.NoError(t, driver.startProcess(exec.CommandContext(t.Context(), "sh", "-c", "echo {}; "+test.script), &log))
			_, err := driver.executeCommand(t.Context(), command.Command{Operation: command.Get})
			require.ErrorContains(t, err, test.expectedStatus)
			require.ErrorContains(t, err, test.expectedOutput+`")`)
			require.Less(t, len(err.Error()), 2*maxTailSize)
			require.Contains(t, log.String(), test.expectedOutput)
		})
	}
}
