// Package identities gives the clients of a benchmark several identities, as a real fleet has.
// Flow control treats a group with one identity differently.
package identities

import (
	"crypto/tls"
	"fmt"
	"time"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/pki"
)

// DefaultCount is coprime with both replica counts, so each identity's connections reach every gateway.
const DefaultCount = 4

const certificateValidity = 24 * time.Hour

// Files has the credentials of some identities. CertFiles and KeyFiles correspond.
type Files struct {
	CAFile              string
	CertFiles, KeyFiles []string
}

func formatName(index int) string { return fmt.Sprint("service-", index) }

// AddAccessRules gives count identities every right in cfg.
func AddAccessRules(cfg *config.Config, count int) {
	for index := range count {
		cfg.Access = append(cfg.Access, config.AccessRule{Identity: formatName(index), Namespaces: []string{config.Wildcard}, Rights: []string{"admin"}})
	}
}

// IssueCertificates issues those of AddAccessRules, from the authority in directory.
func IssueCertificates(directory string, count int) (Files, error) {
	files := Files{CAFile: pki.GetCertificatePath(directory, pki.AuthorityName)}
	for index := range count {
		name := formatName(index)
		if err := pki.IssueClientCertificate(directory, name, certificateValidity); err != nil {
			return files, err
		}
		files.CertFiles, files.KeyFiles = append(files.CertFiles, pki.GetCertificatePath(directory, name)), append(files.KeyFiles, pki.GetKeyPath(directory, name))
	}
	return files, nil
}

// LoadTLS returns one configuration for each identity, or none if f is empty.
func (f Files) LoadTLS() ([]*tls.Config, error) {
	if len(f.CertFiles) != len(f.KeyFiles) || len(f.CertFiles) == 0 && f.CAFile != "" {
		return nil, fmt.Errorf("the numbers of certificate files (%d) and key files (%d) must be equal and positive", len(f.CertFiles), len(f.KeyFiles))
	}
	configs := make([]*tls.Config, len(f.CertFiles))
	for index := range configs {
		var err error
		if configs[index], err = client.LoadTLS(f.CAFile, f.CertFiles[index], f.KeyFiles[index]); err != nil {
			return nil, err
		}
	}
	return configs, nil
}
