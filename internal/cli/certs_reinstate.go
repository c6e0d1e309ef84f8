package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/internal/platform/pki"
)

func newCertsReinstateCommand(options *certsOptions) *cobra.Command {
	command := newSelectionCommand(options, pki.ParseRevocationID, options.reinstateCertificates)
	command.Use, command.Short = "reinstate [NAME...] [--serial HEX]", "Undo a mistaken revocation"
	return command
}

func (o *certsOptions) reinstateCertificates(revocations []revocation) error {
	for _, revoked := range revocations {
		if err := pki.ReinstateCertificate(o.directory, revoked.serial, revoked.name); err != nil {
			return fmt.Errorf("reinstate serial number %s: %w", revoked.serial, err)
		}
		fmt.Fprintln(o.output, "reinstated", revoked.serial, revoked.name)
	}
	fmt.Fprintf(o.output, "Copy %s beside ca.crt on every node. A node rejects the certificates until it has that file.\n"+
		"If a client has loaded the revocation, give it that file too, and restart it.\n", pki.GetRevocationPath(o.directory))
	return o.writeCRL()
}
