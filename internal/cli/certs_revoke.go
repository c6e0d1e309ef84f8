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
	command := newSelectionCommand(options, pki.ParseSerial, func(selected []revocation) error { return options.revokeCertificates(selected, "Copy") })
	command.Use = "revoke [NAME...] [--serial HEX]"
	command.Short = "Revoke the current certificates of nodes or identities, or earlier ones by serial number"
	return command
}

// newSelectionCommand returns a command that passes the certificates of its arguments and of --serial to editList.
func newSelectionCommand(options *certsOptions, parseSerial func(string) (string, error), editList func([]revocation) error) *cobra.Command {
	var serials []string
	var revocations []revocation
	command := &cobra.Command{
		Args: func(_ *cobra.Command, names []string) error {
			if len(names)+len(serials) == 0 {
				return errors.New("expected a NAME or --serial")
			}
			for _, text := range serials {
				serial, err := parseSerial(text)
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
			return editList(revocations)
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
	if len(revocations) == 0 {
		return nil
	}
	fmt.Fprintf(o.output, "%s %s beside ca.crt on every node, and on every client if it lists a node.\n"+
		"Nodes pass a revocation on to each other, but a client accepts the certificates until it has that file.\n", instruction, pki.GetRevocationPath(o.directory))
	return o.writeCRL()
}

// writeCRL succeeds without a suitable ca.key, because an external authority publishes its own CRL.
func (o *certsOptions) writeCRL() error {
	path := pki.GetCRLPath(o.directory)
	isAuthorityUpdated, err := pki.WriteCRL(o.directory)
	if isAuthorityUpdated {
		fmt.Fprintf(o.output, "updated %s, with the same key, so that it can sign a CRL; copy it to the callers that load one\n",
			pki.GetCertificatePath(o.directory, pki.AuthorityName))
	}
	if errors.Is(err, pki.ErrNoCRLSigner) {
		fmt.Fprintf(o.output, "did not write %s, so gRPC and HTTP callers need a CRL from your own authority: %v\n", path, err)
		return nil
	} else if err == nil {
		fmt.Fprintf(o.output, "wrote %s for gRPC and HTTP callers\n", path)
	}
	return err
}
