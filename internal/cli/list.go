package cli

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
)

func newListCommand() *cobra.Command {
	return newParentCommand("list", "List the locks, holders, waiters or sessions of a namespace",
		newListingCommand("locks", "List held locks by name prefix", listLocks,
			"LOCK TOKEN SESSION LABEL WAITERS VALUE MODE HOLDERS", func(lock clusterstatus.Lock) []any {
				return []any{lock.Path, lock.Token, lock.SessionID, lock.Label, lock.WaiterCount, getLockValue(lock), lock.FormatMode(), max(lock.HolderCount, 1)}
			}),
		newListingCommand("holders", "List every holder, oldest first, by lock name prefix", listHolders, holderHeader, getHolderCells),
		newListingCommand("waiters", "List waiters in queue order by lock name prefix", listWaiters, waiterHeader, getWaiterCells),
		newListingCommand("sessions", "List sessions by label prefix", listSessions, sessionHeader, getSessionCells),
	)
}

func newListingCommand[Row any](
	kind, short string,
	listRows func(ctx context.Context, call *invocation, namespace, prefix string) ([]Row, error),
	header string, getCells func(Row) []any,
) *cobra.Command {
	command := &cobra.Command{Use: kind + " NAMESPACE[/PREFIX]", Short: short, Args: cobra.ExactArgs(1)}
	asJSON := addJSONFlag(command)
	return bindClient(command, operationTimeout, func(ctx context.Context, call *invocation) error {
		namespace, prefix, _ := strings.Cut(call.args[0], "/")
		rows, err := listRows(ctx, call, namespace, prefix)
		if err != nil {
			return fmt.Errorf("list %s of %.120s: %w", kind, call.args[0], err)
		}
		if *asJSON {
			return printJSON(call.stdout, rows...)
		}
		return printTable(call.stdout, header, rows, getCells)
	})
}

func collectRows[Item, Row any](items iter.Seq2[Item, error], convert func(Item) Row) ([]Row, error) {
	var rows []Row
	for item, err := range items {
		if err != nil {
			return nil, err
		}
		rows = append(rows, convert(item))
	}
	return rows, nil
}

func listLocks(ctx context.Context, call *invocation, namespace, prefix string) ([]clusterstatus.Lock, error) {
	locks, err := collectRows(call.ListLocks(ctx, namespace, prefix), func(state *client.LockState) clusterstatus.Lock {
		return clusterstatus.DescribeLock(namespace, state)
	})
	slices.SortFunc(locks, func(a, b clusterstatus.Lock) int { return cmp.Compare(a.Path, b.Path) })
	return locks, err
}

func listHolders(ctx context.Context, call *invocation, namespace, prefix string) ([]clusterstatus.Holder, error) {
	holders, err := collectRows(call.ListHolders(ctx, namespace, prefix), func(state *client.HolderState) clusterstatus.Holder {
		return clusterstatus.DescribeHolder(namespace, state)
	})
	slices.SortFunc(holders, func(a, b clusterstatus.Holder) int {
		return cmp.Or(cmp.Compare(a.Path, b.Path), cmp.Compare(a.Token, b.Token))
	})
	return holders, err
}

func listWaiters(ctx context.Context, call *invocation, namespace, prefix string) ([]clusterstatus.Waiter, error) {
	states, err := collectRows(call.ListWaiters(ctx, namespace, prefix), func(state *client.WaiterState) *client.WaiterState { return state })
	return clusterstatus.DescribeWaiters(namespace, states), err
}

func listSessions(ctx context.Context, call *invocation, namespace, prefix string) ([]clusterstatus.Session, error) {
	sessions, err := collectRows(call.ListSessions(ctx, namespace, prefix), clusterstatus.DescribeSession)
	slices.SortFunc(sessions, func(a, b clusterstatus.Session) int {
		return cmp.Or(cmp.Compare(a.Label, b.Label), cmp.Compare(a.SessionID, b.SessionID))
	})
	return sessions, err
}

const waiterHeader = "LOCK POSITION SESSION LABEL STATE MODE IDENTITY WAITED"

func getWaiterCells(waiter clusterstatus.Waiter) []any {
	state := "queued"
	if waiter.Suspended {
		state = "suspended"
	}
	return []any{waiter.Path, waiter.Position, waiter.SessionID, waiter.Label, state, waiter.FormatMode(), waiter.Identity, formatElapsedTime(waiter.WaitedMs)}
}

const sessionHeader = "SESSION LABEL STATE TTL EXPIRES-IN LOCKS WAITERS IDENTITY"

func getSessionCells(session clusterstatus.Session) []any {
	state := "active"
	if session.Revoked {
		state = "revoked"
	} else if session.Disconnected {
		state = "disconnected"
	}
	ttl := formatMilliseconds(session.TTLMs)
	if session.RequestedTTLMs > session.TTLMs {
		ttl += " (requested " + formatMilliseconds(session.RequestedTTLMs) + ")"
	}
	return []any{
		session.SessionID, session.Label, state, ttl, formatMilliseconds(session.ExpiresInMs),
		session.LockCount, session.WaiterCount, session.Identity,
	}
}
