package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/internal/platform/pki"
)

// revocation is a certificate to revoke. name is empty if only serial is known.
type revocation struct{ serial, name string }

func newCertsRevokeCommand(options *certsOptions) *cobra.Command {
	var serials []string
	var revocations []revocation
	command := &cobra.Command{
		Use:   "revoke [NAME...] [--serial HEX]",
		Short: "Revoke the current certificates of nodes or identities, or earlier ones by serial number",
		Args: func(_ *cobra.Command, names []string) error {
			if len(names)+len(serials) == 0 {
				return errors.New("expected a NAME or --serial")
			}
			for _, text := range serials {
				serial, err := pki.ParseSerial(text)
				if err != nil {
					return err
				}
				revocations = append(revocations, revocation{serial: serial})
			}
			return nil
		},
		RunE: func(_ *cobra.Command, names []string) error {
			for _, name := range names {
				serial, err := pki.ReadSerial(options.directory, name)
				if err != nil {
					return err
				}
				revocations = append(revocations, revocation{serial, name})
			}
			return options.revokeCertificates(revocations, "Copy")
		},
	}
	command.Flags().StringSliceVar(&serials, "serial", nil, "serial `number`, as \"openssl x509 -serial\" prints it (repeatable)")
	return command
}

// revokeCertificates also prints the operator's next step, which starts with instruction.
func (o *certsOptions) revokeCertificates(revocations []revocation, instruction string) error {
	for _, revoked := range revocations {
		if err := pki.RevokeCertificate(o.directory, revoked.serial, revoked.name); err != nil {
			return fmt.Errorf("revoke serial number %s: %w", revoked.serial, err)
		}
		fmt.Fprintln(o.output, "revoked", revoked.serial, revoked.name)
	}
	if len(revocations) > 0 {
		fmt.Fprintf(o.output, "%s %s beside ca.crt on every node, and on every client if it lists a node.\n"+
			"A machine accepts the revoked certificates until it has that file.\n", instruction, pki.GetRevocationPath(o.directory))
	}
	return nil
}
