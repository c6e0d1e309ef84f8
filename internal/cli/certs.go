package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/pki"
)

// certsOptions holds the flags of the certs subcommands, and what they resolve to.
type certsOptions struct {
	configPath string
	directory  string
	hosts      []string
	validity   time.Duration
	reissue    bool
	// keepPrevious leaves the certificates that reissue replaces valid.
	keepPrevious bool
	// isAuthorityNew is set if the authority of every existing certificate has been replaced.
	isAuthorityNew bool

	// config is empty without --config.
	config *config.Config
	output io.Writer
}

func newCertsCommand() *cobra.Command {
	options := &certsOptions{}
	initialize := &cobra.Command{
		Use:   "init --config FILE",
		Short: "Create the certificate authority and every missing node certificate",
		Args:  cobra.NoArgs,
		RunE:  func(*cobra.Command, []string) error { return options.initializeDirectory() },
	}
	node := &cobra.Command{
		Use:   "node --config FILE NODE...",
		Short: "Issue certificates for the named nodes",
		Args:  cobra.MinimumNArgs(1),
		RunE:  func(_ *cobra.Command, names []string) error { return options.issueNodeCertificates(names) },
	}
	client := &cobra.Command{
		Use:   "client IDENTITY...",
		Short: "Issue certificates for client identities",
		Args:  cobra.MinimumNArgs(1),
		RunE:  func(_ *cobra.Command, identities []string) error { return options.issueClientCertificates(identities) },
	}
	command := &cobra.Command{
		Use:   "certs",
		Short: "Create, reissue and revoke TLS certificates",
		Example: `  meridian certs init --config meridian.toml
  meridian certs client --config meridian.toml settlement
  meridian certs init --config meridian.toml --reissue --keep-previous
  meridian certs revoke --config meridian.toml settlement`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	revoke, reinstate := newCertsRevokeCommand(options), newCertsReinstateCommand(options)
	command.AddCommand(initialize, node, client, revoke, reinstate)
	for _, subcommand := range command.Commands() {
		isForNodes := subcommand == initialize || subcommand == node
		subcommand.PreRunE = func(command *cobra.Command, _ []string) error { return options.resolveFlags(command, isForNodes) }
		flags := subcommand.Flags()
		flags.StringVar(&options.configPath, "config", "", "configuration `file` of the cluster")
		flags.StringVar(&options.directory, "cert-dir", "", "certificate `directory` (default: tls.directory of --config)")
		if subcommand == revoke || subcommand == reinstate {
			continue
		}
		flags.DurationVar(&options.validity, "validity", pki.DefaultValidity, "how long the certificates are valid")
		flags.BoolVar(&options.reissue, "reissue", false, "replace and revoke existing certificates, but never the authority")
		flags.BoolVar(&options.keepPrevious, "keep-previous", false, "with --reissue, leave the replaced certificates valid, for a renewal without an outage")
		if isForNodes {
			flags.StringSliceVar(&options.hosts, "host", nil, "additional DNS name or IP `address` that clients connect to (repeatable)")
		}
	}
	return command
}

func (o *certsOptions) resolveFlags(command *cobra.Command, requiresConfig bool) (err error) {
	o.config, o.output = &config.Config{}, command.OutOrStdout()
	if o.configPath != "" {
		if o.config, err = config.Load(o.configPath); err != nil {
			return err
		}
	} else if requiresConfig {
		return errors.New("--config must be set")
	}
	if o.directory = cmp.Or(o.directory, o.config.TLS.Directory); o.directory == "" {
		return errors.New("--cert-dir must be set, or --config must name a file that sets tls.directory")
	}
	return nil
}

func (o *certsOptions) initializeDirectory() error {
	path := pki.GetCertificatePath(o.directory, pki.AuthorityName)
	switch err := pki.CreateAuthority(o.directory); {
	case errors.Is(err, fs.ErrExist):
		if _, err := os.Lstat(path); err != nil {
			return fmt.Errorf("directory %s has the authority's key, but not its certificate; copy that back from a node: %w", o.directory, err)
		}
		if err := pki.CheckAuthority(o.directory); err != nil {
			return err
		}
		fmt.Fprintln(o.output, "kept", path)
		if err := o.writeCRL(); err != nil {
			return err
		}
	case err != nil:
		return err
	default:
		fmt.Fprintln(o.output, "created", path)
		o.reissue, o.isAuthorityNew = true, true
	}
	return o.issueNodeCertificates(o.config.SelectNodes(func(*config.Node) bool { return true }))
}

func (o *certsOptions) issueNodeCertificates(names []string) error {
	for _, name := range names {
		if o.config.FindNode(name) == nil {
			return fmt.Errorf("node %q is not in %s", name, o.configPath)
		}
	}
	return o.issueCertificates(names, func(name string) error {
		hosts := slices.Concat(o.config.FindNode(name).ListHosts(), o.hosts, []string{"localhost", "127.0.0.1", "::1"})
		if len(o.hosts) == 0 {
			hosts = append(hosts, pki.ListCertifiedHosts(o.directory, name)...)
		}
		slices.Sort(hosts)
		return pki.IssueNodeCertificate(o.directory, name, slices.Compact(hosts), o.validity)
	})
}

func (o *certsOptions) issueClientCertificates(identities []string) error {
	for _, identity := range identities {
		if err := pki.ValidateName(identity); err != nil {
			return err
		}
		if o.config.FindNode(identity) != nil {
			return fmt.Errorf("identity %q must not be the name of a node in %s", identity, o.configPath)
		}
	}
	return o.issueCertificates(identities, func(identity string) error {
		return pki.IssueClientCertificate(o.directory, identity, o.validity)
	})
}

// checkRevocable fails if --reissue would overwrite a certificate that it must revoke, and cannot identify.
func (o *certsOptions) checkRevocable(names []string) error {
	if !o.reissue || o.keepPrevious || o.isAuthorityNew {
		return nil
	}
	for _, name := range names {
		if _, err := pki.ReadSerial(o.directory, name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("nothing was reissued, because the certificate of %q cannot be revoked: %w\n"+
				"Repair that file. Or revoke the certificate with `meridian certs revoke --serial`, and delete the file", name, err)
		}
	}
	return nil
}

// issueCertificates skips the names that have a certificate, unless --reissue is set.
func (o *certsOptions) issueCertificates(names []string, issueCertificate func(name string) error) (err error) {
	if err := o.checkRevocable(names); err != nil {
		return err
	}
	var replaced []revocation
	// This also runs after a failure, because the replaced files were the only record of their serial numbers.
	defer func() {
		err = errors.Join(err, o.revokeCertificates(replaced, "Install the new certificates and keys. Then copy"))
	}()
	for _, name := range names {
		path := pki.GetCertificatePath(o.directory, name)
		if _, err := os.Stat(path); err == nil && !o.reissue {
			fmt.Fprintf(o.output, "kept %s (--reissue replaces it)\n", path)
			continue
		}
		previousSerial, readErr := pki.ReadSerial(o.directory, name)
		if err := issueCertificate(name); err != nil {
			return err
		}
		switch {
		case errors.Is(readErr, fs.ErrNotExist):
		case readErr != nil:
			fmt.Fprintf(o.output, "the previous certificate of %s was not revoked: %v\n", name, readErr)
		case o.keepPrevious:
			fmt.Fprintf(o.output, "the previous certificate of %s stays valid until `meridian certs revoke --serial %s`\n", name, previousSerial)
		default:
			replaced = append(replaced, revocation{previousSerial, name})
		}
		issued, err := pki.LoadCredentials(pki.GetCertificatePath(o.directory, pki.AuthorityName), path, pki.GetKeyPath(o.directory, name))
		if err != nil {
			return err
		}
		fmt.Fprintf(o.output, "issued %s (expires %s)\n", path, issued.Expiry().Format(time.RFC3339))
	}
	return nil
}
