package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/pod"
)

const certificateCopyInterval = time.Second

type podFlags struct {
	node, secretDirectory, certificateDirectory string
	machineIDPath                               string
	query                                       pod.NodeQuery
}

// newPodCommand is hidden, because only the Helm chart runs it.
func newPodCommand() *cobra.Command {
	var flags podFlags
	prepare := &cobra.Command{
		Use:   "prepare",
		Short: "Copy a server's certificates, and write its machine's ID",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := flags.copyCertificates(); err != nil || flags.machineIDPath == "" {
				return err
			}
			return flags.writeMachineID(command.Context(), command.ErrOrStderr())
		},
	}
	prepare.Flags().StringVar(&flags.machineIDPath, "machine-id-file", "", "`file` that receives the machine's ID")
	prepare.Flags().StringVar(&flags.query.Name, "kubernetes-node", "", "`name` of the Kubernetes node that runs the pod")
	prepare.Flags().StringVar(&flags.query.CredentialsDirectory, "service-account-dir", "", "`directory` with ca.crt and token")
	prepare.MarkFlagsRequiredTogether("machine-id-file", "kubernetes-node", "service-account-dir")
	follow := &cobra.Command{
		Use:   "follow",
		Short: "Copy a server's certificates whenever they change",
		Args:  cobra.NoArgs,
		Run:   func(command *cobra.Command, _ []string) { flags.followSecret(command.Context(), command.ErrOrStderr()) },
	}
	command := &cobra.Command{Use: "pod", Short: "Run the auxiliary containers of a server's pod", Hidden: true}
	for _, subcommand := range []*cobra.Command{prepare, follow} {
		subcommand.Flags().StringVar(&flags.node, "node", "", "`name` of the server")
		subcommand.Flags().StringVar(&flags.secretDirectory, "secret-dir", "", "`directory` with the files of all servers")
		subcommand.Flags().StringVar(&flags.certificateDirectory, "cert-dir", "", "`directory` that receives this server's")
		for _, name := range []string{"node", "secret-dir", "cert-dir"} {
			_ = subcommand.MarkFlagRequired(name) // It fails only for an unknown flag.
		}
		command.AddCommand(subcommand)
	}
	return command
}

func (f *podFlags) copyCertificates() error {
	return pod.CopyCertificates(f.secretDirectory, f.certificateDirectory, f.node)
}

// followSecret runs until a signal ends it. It reports each error once.
func (f *podFlags) followSecret(ctx context.Context, errorOutput io.Writer) {
	ctx, stop := signal.NotifyContext(ctx, syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	for ticks, lastMessage := time.Tick(certificateCopyInterval), ""; ; {
		if err := f.copyCertificates(); err == nil {
			lastMessage = ""
		} else if err.Error() != lastMessage {
			lastMessage = err.Error()
			fmt.Fprintln(errorOutput, "the server keeps its previous files:", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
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
