package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/cli/replacement"
	"github.com/cinderholt/meridian/internal/client/adminpages"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/platform/retry"
)

// replacementPollInterval paces the observations, each of which queries every node.
const replacementPollInterval = 400 * time.Millisecond

// nodeReplacer is one run of `node replace`.
type nodeReplacer struct {
	*invocation
	replacement.Planner
	configPath, host, hook string
	// performed has the steps of this run, without Awaited.
	performed []replacement.Step
	// silentNodes did not answer at the last observation.
	silentNodes []string
	// gateway answered the last observation.
	gateway string
	// hasRight is set once a gateway has accepted this identity as an administrator.
	hasRight bool
}

func newNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "replace OLD NEW",
		Short: "Replace a machine in all of its groups",
		Long: `Replace node OLD, running or not, with node NEW in each of its groups. It attests nothing.
Each step follows from the state of the cluster, so after an interruption, run the same command again.

With --config, it edits that file, and issues the certificate if the authority's key is in tls.directory.
It asks you for what must happen on the machines, and continues when it sees the effect. With --hook, it runs these instead:

  PROGRAM reload       install the file on every node that runs, and reload
  PROGRAM start NEW    install the file and the certificate there, and start the server, without init
  PROGRAM stop OLD     stop the server

Each of them must be safe to repeat.`,
		Example: "  meridian node replace us-east-5 us-east-6 --config meridian.toml --host 10.0.1.6",
		Args:    cobra.ExactArgs(2),
	}
	r := &nodeReplacer{}
	command.Flags().StringVar(&r.configPath, "config", "", "the cluster's configuration `file`, to edit")
	command.Flags().StringVar(&r.host, "host", "", "the `address` or DNS name of NEW, unless the file already has its table")
	command.Flags().StringVar(&r.hook, "hook", "", "the `program` that reloads, starts and stops nodes")
	return newParentCommand("node", "Replace a machine", bindClient(command, noTimeout, r.replaceNode))
}

func (r *nodeReplacer) checkArguments() error {
	if err := errors.Join(pki.ValidateName(r.OldNode), pki.ValidateName(r.NewNode)); err != nil {
		return &exitError{exitUsage, err}
	}
	switch {
	case r.OldNode == r.NewNode:
		return newUsageError("NEW must differ from OLD (%s); to reuse the name and the address, start the node with an empty data directory", r.OldNode)
	case r.configPath == "" && (r.host != "" || r.hook != ""):
		return newUsageError("--host and --hook need --config")
	case r.hook != "":
		if _, err := exec.LookPath(r.hook); err != nil {
			return newUsageError("--hook: %w", err)
		}
	}
	return nil
}

func (r *nodeReplacer) replaceNode(ctx context.Context, call *invocation) error {
	r.invocation, r.OldNode, r.NewNode = call, call.args[0], call.args[1]
	if err := r.checkArguments(); err != nil {
		return err
	}
	err := call.waitUntilDone(ctx, func() (string, error) {
		for {
			step, err := r.planStep(ctx)
			if err != nil || step.Action == replacement.Finish {
				return "", err
			}
			if pending, err := r.performStep(ctx, step); err != nil || pending != "" {
				retry.Sleep(ctx, replacementPollInterval)
				return pending, err
			}
		}
	})
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("the replacement of node %s is incomplete; run the same command again: %w", r.OldNode, ctx.Err())
	} else if err != nil {
		return fmt.Errorf("replace node %s: %w", r.OldNode, err)
	}
	if len(r.silentNodes) > 0 {
		printDiagnostic(r.stderr, "install the file on %s before the next start; no answer came from there", strings.Join(r.silentNodes, ", "))
	}
	if len(r.performed) == 0 {
		return call.printResult("nothing to do: the cluster has no node %s, and has node %s", r.OldNode, r.NewNode)
	}
	return call.printResult("node %s has replaced node %s; revoke the old certificate with `meridian certs revoke --config %s %[2]s`",
		r.NewNode, r.OldNode, cmp.Or(r.configPath, "FILE"))
}

func (r *nodeReplacer) planStep(ctx context.Context) (replacement.Step, error) {
	view, err := r.observeCluster(ctx)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil { // One query has timed out, as when the old node's gateway stops.
		err = fmt.Errorf("%w: %w", client.ErrUnavailable, err)
	}
	if err != nil {
		return replacement.Step{}, err
	}
	step, err := r.PlanStep(view)
	if errors.Is(err, replacement.ErrUnknownNode) {
		return step, &exitError{exitNotFound, err}
	} else if err != nil {
		return step, &exitError{exitConflict, err}
	}
	if step.Action != replacement.Finish && !r.hasRight {
		if err := r.checkRight(ctx); err != nil {
			return step, err
		}
	}
	if step.Action == replacement.AddTable || step.Action == replacement.AnnounceNewNode || step.Action == replacement.StartNewNode {
		err = r.ensureCertificate(view.File)
	}
	return step, err
}

// checkRight precedes every change, because the first steps edit files and restart nodes without a request that needs the right.
func (r *nodeReplacer) checkRight(ctx context.Context) error {
	action := &meridianv1.AdminRequest_AddMember{AddMember: &meridianv1.AddMember{Node: r.NewNode}}
	_, err := r.Admin(ctx, &meridianv1.AdminRequest{Action: action, RequestTicket: true})
	r.hasRight = err == nil
	return err
}

// observeCluster reads the leaders last, because an unresponsive node delays the topology by seconds.
func (r *nodeReplacer) observeCluster(ctx context.Context) (view *replacement.View, err error) {
	view = &replacement.View{Leaders: map[string]*meridianv1.ConsensusStatus{}}
	if view.Topology, err = clusterstatus.ReadTopology(ctx, r.invocation); err != nil {
		if r.gateway == r.OldNode {
			err = fmt.Errorf("%w; if the endpoints list only node %s, run the command again with those of other gateways", err, r.OldNode)
		}
		return nil, err
	}
	r.gateway = view.Gateway
	response, err := adminpages.ReadDirectory(ctx, r.Client.Admin, &meridianv1.GetDirectory{})
	if err != nil {
		return nil, err
	}
	view.Directory, r.silentNodes = response.Directory, nil
	if view.File, err = r.loadFile(response.Cluster); err != nil {
		return nil, err
	}
	for _, node := range view.Nodes {
		if !slices.Contains(view.AnsweringNodes, node.Node) {
			r.silentNodes = append(r.silentNodes, node.Node)
		}
	}
	for _, group := range view.ListGroups(r.NewNode) {
		leader, err := getLeaderStatus(ctx, r.invocation, group)
		if errors.Is(err, client.ErrUnavailable) || errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
			break // The group may need the new node's start in order to recover.
		} else if err != nil {
			return nil, err
		}
		view.Leaders[group] = leader
	}
	return view, nil
}

// performStep performs each step once in a run, and returns what is awaited. That is "" if the next step can be planned at once.
func (r *nodeReplacer) performStep(ctx context.Context, step replacement.Step) (pending string, err error) {
	key := replacement.Step{Action: step.Action, Group: step.Group}
	if step.Awaited != "" && slices.Contains(r.performed, key) {
		return step.Awaited, nil
	}
	request := &meridianv1.AdminRequest{Group: step.Group}
	switch step.Action {
	case replacement.AddTable:
		err = r.addTable()
	case replacement.DeleteTable:
		err = r.deleteTable()
	case replacement.AddMember:
		request.Action = &meridianv1.AdminRequest_AddMember{AddMember: &meridianv1.AddMember{Node: r.NewNode}}
	case replacement.RemoveMember:
		request.Action = &meridianv1.AdminRequest_RemoveMember{RemoveMember: &meridianv1.RemoveMember{Node: r.OldNode}}
	case replacement.AnnounceNewNode, replacement.ForgetOldNode:
		err = r.runHook(ctx, "reload")
	case replacement.StartNewNode:
		err = r.runHook(ctx, "start", r.NewNode)
	case replacement.StopOldNode:
		err = r.runHook(ctx, "stop", r.OldNode)
	case replacement.Wait, replacement.Finish:
	}
	if request.Action != nil {
		// A rejected change is planned again, because the reasons for it may not outlast the rejection.
		if _, err = r.Admin(ctx, request); errors.Is(err, client.ErrFailedPrecondition) || errors.Is(err, client.ErrNotFound) {
			return fmt.Sprintf("%s to accept the change (%v)", replacement.DescribeGroup(step.Group), err), nil
		}
	}
	if err != nil {
		return "", err
	}
	r.performed = append(r.performed, key)
	if r.hook != "" && step.Action >= replacement.AnnounceNewNode {
		return "", nil
	}
	return step.Awaited, nil
}

func (r *nodeReplacer) runHook(ctx context.Context, arguments ...string) error {
	if r.hook == "" {
		return nil
	}
	command := exec.CommandContext(ctx, r.hook, arguments...)
	command.Stdout, command.Stderr = r.stderr, r.stderr
	printDiagnostic(r.stderr, "running %s", command)
	if err := command.Run(); err != nil {
		return fmt.Errorf("%s: %w; remove the cause, and run the same command again", command, err)
	}
	return nil
}
