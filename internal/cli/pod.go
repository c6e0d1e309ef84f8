package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/pod"
)

type podFlags struct {
	machineIDPath string
	query         pod.NodeQuery
}

// newPodCommand is hidden, because only the Helm chart runs it.
func newPodCommand() *cobra.Command {
	var flags podFlags
	prepare := &cobra.Command{
		Use:   "prepare",
		Short: "Write the ID of a server's machine",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.writeMachineID(command.Context(), command.ErrOrStderr())
		},
	}
	prepare.Flags().StringVar(&flags.machineIDPath, "machine-id-file", "", "`file` that receives the machine's ID")
	prepare.Flags().StringVar(&flags.query.Name, "kubernetes-node", "", "`name` of the Kubernetes node that runs the pod")
	prepare.Flags().StringVar(&flags.query.CredentialsDirectory, "service-account-dir", "", "`directory` with ca.crt and token")
	for _, name := range []string{"machine-id-file", "kubernetes-node", "service-account-dir"} {
		_ = prepare.MarkFlagRequired(name) // It fails only for an unknown flag.
	}
	command := &cobra.Command{Use: "pod", Short: "Run the init container of a server's pod", Hidden: true}
	command.AddCommand(prepare)
	return command
}

// writeMachineID writes an empty file for an unknown machine. A failed lookup is an error instead, so that
// the kubelet repeats it: a server without an ID would erase the one that its store has recorded.
func (f *podFlags) writeMachineID(ctx context.Context, errorOutput io.Writer) (err error) {
	f.query.Address = net.JoinHostPort(os.Getenv("KUBERNETES_SERVICE_HOST"), os.Getenv("KUBERNETES_SERVICE_PORT"))
	if f.query.BootID, err = vfs.ReadBootID(); err != nil {
		return err
	}
	id, err := f.query.FetchMachineID(ctx)
	if errors.Is(err, pod.ErrMachineUnknown) {
		fmt.Fprintf(errorOutput, "%v; after a reboot, the server cannot tell this machine from another\n", err)
	} else if err != nil {
		return err
	}
	return vfs.WriteFileAtomically(f.machineIDPath, []byte(id))
}
