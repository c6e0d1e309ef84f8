package pki

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

const (
	certificateBlockType = "CERTIFICATE"
	keyBlockType         = "PRIVATE KEY"
)

// parseCertificates returns the certificates in data, the contents of path. It
// rejects data with no certificate or with a partly written last block.
func parseCertificates(path string, data []byte) ([]*x509.Certificate, error) {
	var certificates []*x509.Certificate
	block, rest := pem.Decode(data)
	for ; block != nil; block, rest = pem.Decode(rest) {
		if block.Type != certificateBlockType {
			continue
		}
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("parse %s: %w", path, err)
		}
		certificates = append(certificates, certificate)
	}
	// pem.Decode skips a malformed block, after which an issuer would be taken for the leaf.
	hasSkippedBlock := bytes.Count(data, []byte("\n-----END "+certificateBlockType+"-----")) > len(certificates)
	if len(certificates) == 0 || hasSkippedBlock || bytes.HasPrefix(bytes.TrimSpace(rest), []byte("-")) {
		return nil, fmt.Errorf("parse %s: expected one or more complete PEM certificates", path)
	}
	return certificates, nil
}

// readPEM removes byte order marks, of which a concatenation of files can have several.
func readPEM(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	return bytes.ReplaceAll(data, []byte("\uFEFF"), nil), err
}

// writePEM replaces path atomically. The file never has wider permissions than mode.
// Package atomicfile would keep the old mode, and add a dependency to the client.
func writePEM(path string, mode fs.FileMode, blocks ...*pem.Block) error {
	var content bytes.Buffer
	for _, block := range blocks {
		if err := pem.Encode(&content, block); err != nil {
			return fmt.Errorf("write %s: %w", path, err)
		}
	}
	return replaceFile(path, mode, content.Bytes())
}

func replaceFile(path string, mode fs.FileMode, content []byte) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	defer os.Remove(file.Name())
	_, err = file.Write(content)
	err = errors.Join(err, file.Chmod(mode), file.Sync(), file.Close())
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return os.Rename(file.Name(), path)
}
