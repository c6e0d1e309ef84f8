package cli

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/internal/devcluster"
)

func newDevEnvCommand() *cobra.Command {
	var region string
	command := &cobra.Command{
		Use:     "env",
		Short:   "Print shell exports that point client commands at a region",
		Example: `  eval "$(meridian dev env --region eu-central)"`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			result, err := sendDevCommand(command, devcluster.Command{Action: devcluster.ActionGetClientSettings, Targets: []string{region}})
			if err != nil {
				return err
			}
			for _, entry := range result.ClientSettings.FormatEnvironment() {
				name, value, _ := strings.Cut(entry, "=")
				fmt.Fprintf(command.OutOrStdout(), "export %s=%s\n", name, quoteShellWord(value))
			}
			return nil
		},
	}
	command.Flags().StringVar(&region, "region", devcluster.ListDefaultRegions()[0], "region, or single gateway node, that clients connect to")
	return command
}

var plainShellWord = regexp.MustCompile(`^[A-Za-z0-9_@%+:,./-]+$`)

// quoteShellWord returns text that a POSIX shell reads as the single word value.
func quoteShellWord(value string) string {
	if plainShellWord.MatchString(value) {
		return value
	}
	return "'" + strings.ReplaceAll(value, "'", `'\''`) + "'"
}

func newDevNodesCommand() *cobra.Command {
	var asJSON bool
	command := &cobra.Command{
		Use:   "nodes",
		Short: "List the nodes with their process IDs, states and logs",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			result, err := sendDevCommand(command, devcluster.Command{Action: devcluster.ActionListNodes})
			if err != nil {
				return err
			}
			if asJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(result.Nodes)
			}
			table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "NODE\tREGION\tPID\tSTATE\tLOG")
			for _, node := range result.Nodes {
				pid := "-"
				if node.PID != 0 {
					pid = strconv.Itoa(node.PID)
				}
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", node.Name, node.Region, pid, node.State, node.LogPath)
			}
			return table.Flush()
		},
	}
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON, with addresses and paths")
	return command
}
