package pki

// A serial number is unique only for its issuer. So the canonical form of a number that
// is too short to be random may have a suffix, issuerSeparator and a hash of the issuer's
// name. Without that suffix, it stands for the certificates of all issuers.

import (
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"io/fs"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const (
	issuerSeparator         = "/"
	maxSequentialSerialBits = 64
)

// ParseSerial returns the canonical form of a hexadecimal serial number, whose bytes
// may be separated by colons.
func ParseSerial(text string) (string, error) {
	fields := strings.SplitN(text, issuerSeparator, 2)
	for index, field := range fields {
		number, isValid := new(big.Int).SetString(strings.ReplaceAll(field, ":", ""), 16)
		if !isValid {
			return "", fmt.Errorf("serial number %.80q must be hexadecimal", text)
		}
		fields[index] = formatSerial(number)
	}
	return strings.Join(fields, issuerSeparator), nil
}

func formatSerial(serial *big.Int) string { return fmt.Sprintf("%X", serial) }

// formatUniqueSerial returns the canonical form that matches only certificate.
func formatUniqueSerial(certificate *x509.Certificate) string {
	serial := formatSerial(certificate.SerialNumber)
	if certificate.SerialNumber.BitLen() > maxSequentialSerialBits {
		return serial
	}
	return serial + issuerSeparator + hashIssuer(certificate.RawIssuer)
}

func hashIssuer(rawName []byte) string {
	hash := sha256.Sum256(rawName)
	return formatSerial(new(big.Int).SetBytes(hash[:8]))
}

// ReadSerial returns the serial number of name's certificate in directory.
func ReadSerial(directory, name string) (string, error) {
	if err := ValidateName(name); err != nil {
		return "", err
	}
	chain, err := readCertificates(GetCertificatePath(directory, name))
	if err != nil {
		return "", err
	}
	if first := chain[0]; first.IsCA && first.Subject.CommonName != name {
		return "", fmt.Errorf("the first readable certificate in %s is the authority %q: put the certificate of %q first, or pass --serial %s to revoke that authority",
			GetCertificatePath(directory, name), first.Subject.CommonName, name, formatUniqueSerial(first))
	}
	if slices.ContainsFunc(chain[1:], func(other *x509.Certificate) bool {
		return !other.IsCA && other.Subject.CommonName == name && !other.Equal(chain[0])
	}) {
		return "", fmt.Errorf("a certificate of %q follows another in %s: that file must start with it, and otherwise have only its authorities",
			name, GetCertificatePath(directory, name))
	}
	return formatUniqueSerial(chain[0]), nil
}

// rejectAuthoritySerial fails if serial names no issuer, and would revoke an authority
// with a sequential number in one of directory's certificate files. It also fails for
// an authority in ca.crt, whose revocation would end all of its certificates at once.
func rejectAuthoritySerial(directory, serial string) error {
	names, err := fs.Glob(os.DirFS(directory), "*.crt")
	for _, name := range names {
		chain, _ := readCertificates(filepath.Join(directory, name)) // An unrelated file must not prevent a revocation.
		for _, certificate := range chain {
			if name == AuthorityName+".crt" && serial == formatUniqueSerial(certificate) {
				return fmt.Errorf("that would revoke every certificate of the authority %q: first remove it from %s on every machine", certificate.Subject.CommonName, name)
			}
			if certificate.IsCA && serial == formatSerial(certificate.SerialNumber) && serial != formatUniqueSerial(certificate) {
				return fmt.Errorf("that number is also that of the authority %q in %s; save the certificate as NAME.crt and revoke NAME, or pass %s to revoke the authority",
					certificate.Subject.CommonName, name, formatUniqueSerial(certificate))
			}
		}
	}
	return err
}
