// Package cli implements the meridian command.
package cli

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"
)

// Run executes the command line args, which exclude the program name, and
// returns the exit code.
func Run(args []string) int {
	root := newRootCommand()
	root.SetArgs(args)
	if err := root.Execute(); err != nil {
		fmt.Fprintln(os.Stderr, "meridian:", err)
		return 1
	}
	return 0
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "meridian",
		Short:         "Locks and leader election across regions",
		Version:       getVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(
		newDevCommand(),
		newCertsCommand(),
		newVersionCommand(),
	)
	return root
}
