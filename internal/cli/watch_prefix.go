package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
)

// prefixUpdateReport is the JSON form of a client.PrefixUpdate.
type prefixUpdateReport struct {
	Restart  bool                 `json:"restart"`
	Locks    []clusterstatus.Lock `json:"locks"`
	Complete bool                 `json:"complete"`
	Revision int64                `json:"revision,string"`
	Stale    bool                 `json:"stale,omitempty"`
}

func watchPrefix(ctx context.Context, call *invocation, asJSON bool) error {
	namespace, _, _ := strings.Cut(call.args[0], "/")
	for update, err := range call.WatchPrefix(ctx, call.args[0]) {
		if err == nil {
			err = printPrefixUpdate(call.stdout, namespace, update, asJSON)
		}
		if err != nil {
			return fmt.Errorf("watch prefix %.120s: %w", call.args[0], err)
		}
	}
	return nil
}

func printPrefixUpdate(output io.Writer, namespace string, update *client.PrefixUpdate, asJSON bool) error {
	locks := make([]clusterstatus.Lock, len(update.Locks))
	for i, state := range update.Locks {
		locks[i] = clusterstatus.DescribeLock(namespace, state)
	}
	if asJSON {
		return printJSON(output, prefixUpdateReport{update.Restart, locks, update.Complete, update.Revision, update.Stale})
	}
	var text []byte
	if update.Restart {
		text = fmt.Appendln(text, "restart")
	}
	for _, lock := range locks {
		text = fmt.Appendln(text, formatLockHolder(lock))
	}
	if update.Stale {
		text = fmt.Appendln(text, "stale")
	} else if update.Complete {
		text = fmt.Appendf(text, "complete revision=%d\n", update.Revision)
	}
	_, err := output.Write(text)
	return err
}
