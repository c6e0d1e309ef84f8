package cli

import (
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
)

// The conditions of `dev slow` with no flags: a link that is slow but not dead.
const (
	defaultSpikeDuration = 2 * time.Second
	defaultSpikeInterval = 10 * time.Second
	defaultLossPercent   = 3
)

func newDevFaultCommands() []*cobra.Command {
	oneOrMore := cobra.MinimumNArgs(1)
	cut := newDevFaultCommand("cut SITE SITE", "Cut the link between two sites", cobra.ExactArgs(2), devcluster.ActionCut)
	addDevActionFlag(cut, "one-way", "cut only what the first site sends to the second", devcluster.ActionCutOneWay)
	restart := newDevFaultCommand("restart NODE|REGION...", "Stop nodes gracefully if they are running, and start them", oneOrMore, devcluster.ActionRestart)
	addDevActionFlag(restart, "wipe", "delete the nodes' disks before starting them", devcluster.ActionRestartWiped)
	return []*cobra.Command{
		cut, restart, newDevSlowCommand(),
		newDevFaultCommand("partition REGION[,REGION...]", "Cut these regions, as one side, off from every other site", oneOrMore, devcluster.ActionPartition),
		newDevFaultCommand("heal", "Restore every cut or slowed link", cobra.NoArgs, devcluster.ActionHeal),
		newDevFaultCommand("kill NODE|REGION...", "End nodes with SIGKILL", oneOrMore, devcluster.ActionKill),
		newDevFaultCommand("reboot NODE|REGION...", "Restart nodes without the markers that prove their disks current", oneOrMore, devcluster.ActionReboot),
		newDevFaultCommand("pause NODE|REGION...", "Suspend nodes with SIGSTOP", oneOrMore, devcluster.ActionPause),
		newDevFaultCommand("resume NODE|REGION...", "Continue paused nodes", oneOrMore, devcluster.ActionResume),
	}
}

func newDevFaultCommand(use, short string, validateArgs cobra.PositionalArgs, action devcluster.Action) *cobra.Command {
	return &cobra.Command{
		Use:   use,
		Short: short,
		Args:  func(command *cobra.Command, args []string) error { return validateArgs(command, splitDevTargets(args)) },
		RunE:  func(command *cobra.Command, args []string) error { return runDevAction(command, action, args) },
	}
}

// addDevActionFlag adds a boolean flag that makes command run another action.
func addDevActionFlag(command *cobra.Command, name, usage string, action devcluster.Action) {
	isSet, runDefault := command.Flags().Bool(name, false, usage), command.RunE
	command.RunE = func(command *cobra.Command, args []string) error {
		if *isSet {
			return runDevAction(command, action, args)
		}
		return runDefault(command, args)
	}
}

func runDevAction(command *cobra.Command, action devcluster.Action, args []string) error {
	_, err := sendDevCommand(command, devcluster.Command{Action: action, Targets: splitDevTargets(args)})
	return err
}

func splitDevTargets(args []string) []string {
	return strings.Fields(strings.ReplaceAll(strings.Join(args, " "), ",", " "))
}

func newDevSlowCommand() *cobra.Command {
	var conditions wanproxy.Conditions
	var lossPercent float64
	command := &cobra.Command{
		Use:   "slow SITE [SITE]",
		Short: "Slow the link between two sites, or all links of one site",
		Long: `Slow both directions of the link between two sites, or of all links of one site.
With none of --delay, --jitter, --spike and --loss, applies --spike 2s --loss 3.`,
		Args: cobra.RangeArgs(1, 2),
		RunE: func(command *cobra.Command, args []string) error {
			if !slices.ContainsFunc([]string{"delay", "jitter", "spike", "loss"}, command.Flags().Changed) {
				conditions.SpikeDuration, lossPercent = defaultSpikeDuration, defaultLossPercent
			}
			conditions.LossRate = lossPercent / 100
			_, err := sendDevCommand(command, devcluster.Command{Action: devcluster.ActionSlow, Targets: args, Conditions: conditions})
			return err
		},
	}
	flags := command.Flags()
	flags.DurationVar(&conditions.Delay, "delay", 0, "extra one-way delay")
	flags.DurationVar(&conditions.Jitter, "jitter", 0, "upper bound of a random extra one-way delay")
	flags.DurationVar(&conditions.SpikeDuration, "spike", 0, "how long the link stalls in each spike interval")
	flags.DurationVar(&conditions.SpikeInterval, "spike-interval", defaultSpikeInterval, "time between the starts of two spikes")
	flags.Float64Var(&lossPercent, "loss", 0, "percentage of packets lost; a datagram is dropped, and a TCP connection stalls for a retransmission")
	return command
}
