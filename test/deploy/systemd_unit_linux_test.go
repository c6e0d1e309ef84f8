package deploy

import (
	"encoding/json"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/elastic/go-seccomp-bpf/arch"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// unit maps each key of a unit file to its values, in file order.
type unit map[string][]string

// loadUnit reads a shipped unit. replacements holds pairs of old and new text.
func loadUnit(t *testing.T, name string, replacements ...string) unit {
	replacer := strings.NewReplacer(append(replacements, "/usr/local/bin/meridian", meridianBinary)...)
	loaded := unit{}
	for line := range strings.Lines(replacer.Replace(readFile(t, deployDirectory, "systemd", name))) {
		if key, value, isSetting := strings.Cut(strings.TrimSpace(line), "="); isSetting {
			loaded[key] = append(loaded[key], value)
		}
	}
	return loaded
}

// startCommand runs the command of key, such as ExecStart, in the unit's sandbox.
func (u unit) startCommand(t *testing.T, key string, environment ...string) *process {
	encoded, err := json.Marshal(sandbox{u.listSystemCalls(t), u.listAddressFamilies(t)})
	require.NoError(t, err)
	executable, err := os.Executable()
	require.NoError(t, err)
	require.Len(t, u[key], 1)
	commandLine := u[key][0]
	for _, entry := range environment {
		name, value, _ := strings.Cut(entry, "=")
		commandLine = strings.ReplaceAll(commandLine, "$"+name, value)
	}
	arguments := append([]string{executable}, strings.Fields(commandLine)...)
	return startProcess(t, newCommand(t, append(environment, sandboxVariable+"="+string(encoded)), arguments...))
}

// listSystemCalls evaluates SystemCallFilter as systemd.exec(5) describes for an allow
// list: each later line adds to it, or removes from it if it starts with "~".
func (u unit) listSystemCalls(t *testing.T) []string {
	native, err := arch.GetInfo("")
	require.NoError(t, err)
	require.NotEmpty(t, u["SystemCallFilter"])
	require.NotContains(t, u["SystemCallFilter"][0], "~", "the first SystemCallFilter must be an allow list")
	isAllowed := map[string]bool{}
	for _, line := range u["SystemCallFilter"] {
		names, isRemoval := strings.CutPrefix(line, "~")
		for _, name := range expandSystemCallSets(t, strings.Fields(names)) {
			_, isNative := native.SyscallNames[name]
			isAllowed[name] = isNative && !isRemoval
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(isAllowed)), func(name string) bool { return !isAllowed[name] })
}

func expandSystemCallSets(t *testing.T, names []string) (systemCalls []string) {
	for _, name := range names {
		if name = strings.TrimSpace(name); strings.HasPrefix(name, "@") {
			// The first two lines are the set's name and description.
			lines := strings.Split(runCommand(t, newCommand(t, nil, "systemd-analyze", "syscall-filter", name)), "\n")
			systemCalls = append(systemCalls, expandSystemCallSets(t, lines[2:])...)
		} else {
			systemCalls = append(systemCalls, name)
		}
	}
	return systemCalls
}

func (u unit) listAddressFamilies(t *testing.T) (families []uint64) {
	numbers := map[string]uint64{"AF_INET": unix.AF_INET, "AF_INET6": unix.AF_INET6, "AF_UNIX": unix.AF_UNIX}
	for name := range strings.FieldsSeq(strings.Join(u["RestrictAddressFamilies"], " ")) {
		require.Contains(t, numbers, name)
		families = append(families, numbers[name])
	}
	return families
}
