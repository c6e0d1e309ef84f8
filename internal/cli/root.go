// Package cli implements the meridian command.
package cli

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/internal/cli/supervisor"
	"github.com/cinderholt/meridian/internal/platform/buildinfo"
)

// Run executes the command line args, which exclude the program name, and
// returns the exit code.
func Run(args []string) int {
	supervisor.RunWatchdogIfRequested()
	root := newRootCommand()
	root.SetArgs(args)
	hasStarted := false
	recordStart(root, &hasStarted)
	command, err := root.ExecuteC()
	if _, hasCode := errors.AsType[*exitError](err); err != nil && !hasStarted && !hasCode {
		err = &exitError{exitUsage, fmt.Errorf("%w\nSee `%s --help`", err, command.CommandPath())}
	}
	if name := command.Name(); name == "server" || name == "agent" {
		command.SetErr(timeoutWriter{os.Stderr}) // A service manager restarts it only after its exit.
	}
	return reportError(command.ErrOrStderr(), err)
}

// recordStart sets hasStarted when command or a subcommand runs. Cobra's errors
// have no type, so one that precedes the start is taken to be a usage error.
func recordStart(command *cobra.Command, hasStarted *bool) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, args []string) error {
			*hasStarted = true
			return run(command, args)
		}
	}
	for _, subcommand := range command.Commands() {
		recordStart(subcommand, hasStarted)
	}
}

// newParentCommand returns a command that only groups subcommands. It is
// runnable because cobra otherwise exits with 0 for an unknown subcommand.
func newParentCommand(name, short string, subcommands ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{
		Use: name, Short: short, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	parent.AddCommand(subcommands...)
	return parent
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "meridian",
		Short:         "Locks and leader election across regions",
		Version:       buildinfo.GetVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(
		newServerCommand(),
		newAgentCommand(),
		newPodCommand(),
		newInitCommand(),
		newDevCommand(),
		newTestServerCommand(),
		newCertsCommand(),
		newVersionCommand(),
		newLockCommand(),
		newElectCommand(),
		newGetCommand(),
		newWatchCommand(),
		newValidateCommand(),
		newListCommand(),
		newHistoryCommand(),
		newTopCommand(),
		newForceReleaseCommand(),
		newElectionSetCommand(),
		newStatusCommand(),
		newNamespaceCommand(),
		newRegionCommand(),
		newGroupCommand(),
		newNodeCommand(),
		newMemberCommand(),
		newAttestCommand(),
		newDelegationCommand(),
		newUpgradeCommand(),
		newBackupCommand(),
	)
	return root
}
