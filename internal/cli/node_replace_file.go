package cli

// What `node replace --config` does on the operator's machine.

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/google/renameio/v2"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/pki"
)

// loadFile returns nil without --config.
func (r *nodeReplacer) loadFile(cluster string) (*config.Config, error) {
	if r.configPath == "" {
		return nil, nil //nolint:nilnil // The operator edits the file.
	}
	file, err := config.Load(r.configPath)
	if err != nil {
		return nil, err
	}
	if file.Cluster != cluster {
		return nil, newUsageError("%s is the file of cluster %q, but the endpoints belong to cluster %q", r.configPath, file.Cluster, cluster)
	}
	if node := file.FindNode(r.NewNode); node != nil && r.host != "" {
		if host, _, _ := net.SplitHostPort(node.PeerAddress); host != r.host {
			return nil, newUsageError("--host (%.80q) must be that of node %s in %s (%q)", r.host, r.NewNode, r.configPath, host)
		}
	}
	return file, nil
}

func (r *nodeReplacer) addTable() error {
	if r.host == "" {
		return newUsageError("--host must be set, because %s has no node %s", r.configPath, r.NewNode)
	}
	return r.editFile("added node "+r.NewNode+" to", func(text []byte) ([]byte, error) {
		return config.InsertReplacement(text, r.OldNode, r.NewNode, r.host)
	})
}

func (r *nodeReplacer) deleteTable() error {
	return r.editFile("deleted node "+r.OldNode+" from", func(text []byte) ([]byte, error) { return config.DeleteNode(text, r.OldNode) })
}

func (r *nodeReplacer) editFile(description string, editText func([]byte) ([]byte, error)) error {
	text, err := os.ReadFile(r.configPath)
	if err != nil {
		return err
	}
	if text, err = editText(text); err != nil {
		return newUsageError("edit %s: %w", r.configPath, err)
	}
	if err := rewriteFile(r.configPath, text); err != nil {
		return fmt.Errorf("edit %s: %w", r.configPath, err)
	}
	printDiagnostic(r.stderr, "%s %s", description, r.configPath)
	return nil
}

// rewriteFile is atomic. It keeps a symbolic link, and the mode and owner, on which a server's access depends.
func rewriteFile(path string, data []byte) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	pending, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer pending.Cleanup() //nolint:errcheck // It can leave only a temporary file.
	if owner, isKnown := info.Sys().(*syscall.Stat_t); isKnown {
		if err := pending.Chown(int(owner.Uid), int(owner.Gid)); err != nil {
			return err
		}
	}
	if _, err := pending.Write(data); err != nil {
		return err
	}
	return pending.CloseAtomicallyReplace()
}

// ensureCertificate leaves the certificate to the operator unless the authority's key is in the directory of file, which may be nil.
// It issues one only once file has the new node's table, and never overwrites one, which may be that of a client.
func (r *nodeReplacer) ensureCertificate(file *config.Config) error {
	if file == nil || file.TLS.Directory == "" {
		return nil
	}
	directory, hasTable := file.TLS.Directory, file.FindNode(r.NewNode) != nil
	path := pki.GetCertificatePath(directory, r.NewNode)
	_, keyErr := os.Stat(pki.GetKeyPath(directory, pki.AuthorityName))
	switch _, certificateErr := os.Stat(path); {
	case keyErr == nil && certificateErr == nil:
		if err := r.checkCertificate(directory, hasTable); err != nil {
			return &exitError{exitConflict, fmt.Errorf("node %s cannot use the existing %s: %w; choose another name, or delete that file to have a new one issued", r.NewNode, path, err)}
		}
	case keyErr == nil && hasTable:
		options := certsOptions{configPath: r.configPath, directory: directory, validity: pki.DefaultValidity, config: file, output: r.stderr}
		return options.issueNodeCertificates([]string{r.NewNode})
	}
	return nil
}

// checkCertificate rejects what an earlier node or a client of the same name has left in directory.
func (r *nodeReplacer) checkCertificate(directory string, hasTable bool) error {
	// The operator may have moved the key to the new machine.
	if _, err := pki.LoadNodeCredentials(directory, r.NewNode); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if !hasTable && r.host != "" && !slices.Contains(pki.ListCertifiedHosts(directory, r.NewNode), r.host) {
		return fmt.Errorf("it does not name --host (%.80q)", r.host)
	}
	return nil
}
