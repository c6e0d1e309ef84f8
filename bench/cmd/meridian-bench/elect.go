package main

import (
	"encoding/json"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/bench/internal/scenario"
)

func newElectCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "elect JSON",
		Short:  "Run one instance of the election-set scenarios, and print its terms",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			var instance scenario.ElectorInstance
			if err := json.Unmarshal([]byte(args[0]), &instance); err != nil {
				return err
			}
			return instance.RunElector(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	}
}
