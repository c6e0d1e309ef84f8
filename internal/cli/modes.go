package cli

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
	"github.com/cinderholt/meridian/internal/protocol"
)

// modeFlags has --shared and --permits. The zero value is exclusive.
type modeFlags struct {
	isShared    bool
	permitCount int
}

func (m *modeFlags) addFlags(command *cobra.Command, sharedUsage, permitsUsage string) {
	command.Flags().BoolVar(&m.isShared, "shared", false, sharedUsage)
	command.Flags().IntVar(&m.permitCount, "permits", 0, permitsUsage)
}

func (m *modeFlags) validateFlags(command *cobra.Command, lockCount int) error {
	switch {
	case !command.Flags().Changed("permits"):
		return nil
	case m.isShared:
		return errors.New("--shared must not be given together with --permits")
	case m.permitCount < 1 || m.permitCount > protocol.MaxPermits:
		return fmt.Errorf("--permits (%d) must be from 1 to %d", m.permitCount, protocol.MaxPermits)
	default:
		return protocol.ValidateMode(false, uint32(m.permitCount), lockCount, 0)
	}
}

func (m *modeFlags) listOptions() []client.CallOption {
	switch {
	case m.isShared:
		return []client.CallOption{client.WithShared()}
	case m.permitCount != 0:
		return []client.CallOption{client.WithPermits(m.permitCount)}
	default:
		return nil
	}
}

const holderHeader = "LOCK TOKEN SESSION LABEL IDENTITY HELD MODE SLOT"

func getHolderCells(holder clusterstatus.Holder) []any {
	var slot string
	if holder.Slot != nil {
		slot = strconv.Itoa(int(*holder.Slot))
	}
	return []any{holder.Path, holder.Token, holder.SessionID, holder.Label, holder.Identity, formatElapsedTime(holder.HeldMs), holder.FormatMode(), slot}
}

func formatElapsedTime(milliseconds uint64) string {
	return (time.Duration(milliseconds) * time.Millisecond).Truncate(100 * time.Millisecond).String()
}

// printHolders prints the holders in the state of the lock at path, and says if it has more.
func printHolders(output io.Writer, path string, state *client.LockState) error {
	namespace, _, _ := strings.Cut(path, "/")
	err := printTable(output, holderHeader, clusterstatus.DescribeLock(namespace, state).Holders, getHolderCells)
	if omittedCount := int(state.HolderCount) - len(state.Holders); err == nil && omittedCount > 0 {
		_, err = fmt.Fprintf(output, "and %d more, which `meridian list holders` shows\n", omittedCount)
	}
	return err
}
