package pod

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/platform/vfs"
)

// CopyCertificates makes targetDirectory have the files of sourceDirectory that node needs, and no other node's key.
// The pods of a StatefulSet share one template, so a volume cannot select them. A subPath mount could, but it
// receives no updates.
func CopyCertificates(sourceDirectory, targetDirectory, node string) error {
	if err := pki.ValidateName(node); err != nil {
		return err
	}
	// A problem with one file must not delay the others, least of all a revocation.
	err := copyFile(pki.GetRevocationPath(sourceDirectory), targetDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		err = os.RemoveAll(pki.GetRevocationPath(targetDirectory))
	}
	return errors.Join(err,
		copyFile(pki.GetCertificatePath(sourceDirectory, pki.AuthorityName), targetDirectory),
		copyFile(pki.GetKeyPath(sourceDirectory, node), targetDirectory),
		copyFile(pki.GetCertificatePath(sourceDirectory, node), targetDirectory))
}

func copyFile(path, targetDirectory string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	targetPath := filepath.Join(targetDirectory, filepath.Base(path))
	if previous, err := os.ReadFile(targetPath); err == nil && bytes.Equal(previous, content) {
		return nil
	}
	return vfs.WriteFileAtomically(targetPath, content)
}
