package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	defaultMaxTTL = "default"
	maxTTLRange   = `from 1s to 20s, or to 5m if the name starts with "long."; "default" is the delegation duration`
	// residualTimeout is for a command that may have to outwait the longest TTL.
	residualTimeout = operationTimeout + protocol.MaxLongTTL
)

func newNamespaceSetMaxTTLCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set-max-ttl NAMESPACE DURATION|default",
		Short: "Change the longest TTL of a namespace's sessions, keeping its locks",
		Long:  "Change the longest TTL of a namespace's sessions:\n" + maxTTLRange + ".\nA takeover of the namespace waits for that long. Other namespaces are not affected.",
		Args:  cobra.ExactArgs(2),
	}
	return bindClient(command, operationTimeout, func(ctx context.Context, call *invocation) error {
		milliseconds, err := parseMaxTTL(call.args[0], call.args[1])
		if err != nil {
			return err
		}
		return moveNamespace(ctx, call, &meridianv1.MoveNamespace{Name: call.args[0], MaxTtlMs: &milliseconds})
	})
}

// parseMaxTTL returns 0 for defaultMaxTTL.
func parseMaxTTL(namespace, text string) (milliseconds uint32, err error) {
	if text == defaultMaxTTL {
		return 0, nil
	}
	maxTTL, err := time.ParseDuration(text)
	if err != nil || maxTTL == 0 {
		return 0, newUsageError("the maximum TTL (%q) must be a duration %s", text, maxTTLRange)
	}
	if err := protocol.ValidateMaxTTL(namespace, maxTTL); err != nil {
		return 0, &exitError{exitUsage, err}
	}
	return clock.ToMilliseconds(maxTTL), nil
}

// waitForResidualValidity returns a directory in which the new namespace called name has an owner, or is gone.
func waitForResidualValidity(ctx context.Context, call *invocation, current *meridianv1.Directory, name string) (*meridianv1.Directory, error) {
	if directory.FindNamespace(current, name).GetResidualValidity() == nil {
		return current, nil
	}
	err := call.waitUntilDone(ctx, func() (_ string, err error) {
		current, err = readDirectoryEntry(ctx, call, name)
		if namespace := directory.FindNamespace(current, name); namespace == nil || namespace.Group != "" {
			return "", err
		}
		return fmt.Sprintf("any lock of namespace %s from before the cluster's start or recovery to expire, which takes up to %s plus drift",
			name, protocol.MaxLongTTL), nil
	})
	return current, err
}
