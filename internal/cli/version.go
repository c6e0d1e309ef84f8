package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/internal/platform/buildinfo"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := fmt.Fprintf(command.OutOrStdout(), "meridian %s (%s, %s/%s)\n",
				buildinfo.GetVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
			return err
		},
	}
}
