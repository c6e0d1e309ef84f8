// Package backup reads and writes the file that a cluster is restored from.
//
// A backup holds the directory only. Locks are leases, so none outlives the
// loss of a cluster.
package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/vfs"
)

const (
	formatName = "meridian-backup"
	// latestVersion bounds the version of a file, which is that of its directory.
	latestVersion = 6
	// peerAddressVersion is the first version that has peer addresses. A reader rejects unknown fields.
	peerAddressVersion = 5
	// maxClockLag is how far a reader's wall clock may be behind the writer's.
	maxClockLag = time.Minute
)

type document struct {
	Format    string    `json:"format"`
	Version   int       `json:"version"`
	CreatedAt time.Time `json:"created_at"`
	// Cluster is empty if the directory came from a release before 0.6.0.
	Cluster string `json:"cluster,omitempty"`
	// PeerAddresses is indexed by node.
	PeerAddresses map[string]string `json:"peer_addresses,omitempty"`
	// Checksum is nil in the files of releases before 0.6.0.
	Checksum  *string         `json:"sha256,omitempty"`
	Directory json.RawMessage `json:"directory"`
}

// computeChecksum hashes the compact encoding of the other fields, so white space does not affect it.
func (d document) computeChecksum() (string, error) {
	d.Checksum = nil
	data, err := json.Marshal(d)
	return fmt.Sprintf("%x", sha256.Sum256(data)), err
}

func (d document) verifyChecksum() error {
	if d.Checksum == nil {
		return nil
	}
	actual, err := d.computeChecksum()
	if err == nil && actual != *d.Checksum {
		err = fmt.Errorf("the file is damaged or was edited: sha256 (%q) differs from the checksum of its content (%q); use another copy", *d.Checksum, actual)
	}
	return err
}

// Write replaces the file at path with a backup of the directory of cluster, atomically and durably.
func Write(path, cluster string, directory *meridianv1.Directory, addresses ...*meridianv1.PeerAddress) error {
	if version := directory.GetVersion(); version > latestVersion { // The encoding would drop its unknown fields.
		return fmt.Errorf("the directory's version (%d) exceeds %d; use the command line of the servers' release", version, latestVersion)
	}
	encodedDirectory, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(directory)
	if err != nil {
		return fmt.Errorf("encode directory: %w", err)
	}
	content := document{Format: formatName, Version: max(int(directory.GetVersion()), 1), CreatedAt: time.Now().UTC(), Cluster: cluster, Directory: encodedDirectory}
	if content.Version >= peerAddressVersion {
		content.PeerAddresses = map[string]string{}
		for _, peer := range addresses {
			content.PeerAddresses[peer.Node] = peer.Address
		}
	}
	checksum, err := content.computeChecksum()
	if err != nil {
		return fmt.Errorf("compute checksum: %w", err)
	}
	content.Checksum = &checksum
	data, err := json.MarshalIndent(content, "", "  ")
	if err != nil {
		return fmt.Errorf("encode backup: %w", err)
	}
	if err := vfs.WriteFileAtomically(path, append(data, '\n')); err != nil {
		return fmt.Errorf("write backup %s: %w", path, err)
	}
	return nil
}

// Read returns the directory in the backup at path. It rejects a backup that names a cluster other than cluster.
func Read(path, cluster string) (*meridianv1.Directory, error) {
	content, err := ReadContent(path, cluster)
	return content.Directory, err
}

// Content is everything that a restore needs from a backup.
type Content struct {
	Directory *meridianv1.Directory
	// CreatedAt is the wall clock of the backup's writer.
	CreatedAt time.Time
	// PeerAddresses is indexed by node. It is empty before version 5.
	PeerAddresses map[string]string
}

// LacksSettings reports whether the command line of release 0.6.0 wrote the file for later servers. It drops the fields that it does not know.
func (c Content) LacksSettings() bool {
	return c.Directory.GetVersion() >= peerAddressVersion && len(c.PeerAddresses) == 0
}

// ReadContent is Read, and also returns the other fields.
func ReadContent(path, cluster string) (Content, error) {
	data, err := readParts(path)
	if err != nil {
		return Content{}, fmt.Errorf("read backup: %w", err)
	}
	directory, err := decodeDocument(data, cluster)
	if err != nil {
		return Content{}, fmt.Errorf("read backup %s: %w", path, err)
	}
	var decoded document
	err = json.Unmarshal(data, &decoded)
	return Content{directory, decoded.CreatedAt, decoded.PeerAddresses}, err
}

// readParts returns the file at path or, for a directory, its files concatenated in the order of their names.
func readParts(path string) (data []byte, err error) {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		return os.ReadFile(path)
	}
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		part, readErr := os.ReadFile(filepath.Join(path, entry.Name()))
		data, err = append(data, part...), errors.Join(err, readErr)
	}
	return data, err
}

func decodeDocument(data []byte, cluster string) (*meridianv1.Directory, error) {
	var decoded document
	if err := json.Unmarshal(data, &decoded); err != nil {
		return nil, fmt.Errorf("invalid JSON: %w", err)
	}
	if decoded.Format != formatName {
		return nil, fmt.Errorf("format (%q) must be %q", decoded.Format, formatName)
	}
	if decoded.Version < 1 || decoded.Version > latestVersion {
		return nil, fmt.Errorf("version (%d) must be from 1 to %d; use the release that wrote the file", decoded.Version, latestVersion)
	}
	// A damaged field name must not make the file look like one without a checksum.
	strictDecoder := json.NewDecoder(bytes.NewReader(data))
	strictDecoder.DisallowUnknownFields()
	if err := strictDecoder.Decode(new(document)); err != nil {
		return nil, fmt.Errorf("the file is damaged or was edited: %w", err)
	}
	if err := decoded.verifyChecksum(); err != nil {
		return nil, err
	}
	if decoded.Cluster != "" && decoded.Cluster != cluster {
		return nil, fmt.Errorf("cluster (%q) differs from that of the configuration (%q)", decoded.Cluster, cluster)
	}
	if now := time.Now().UTC(); decoded.CreatedAt.Sub(now) > maxClockLag {
		return nil, fmt.Errorf("created_at (%s) is after this machine's wall clock (%s); a restored cluster takes its tokens from that clock, so correct whichever is wrong",
			decoded.CreatedAt.Format(time.RFC3339), now.Format(time.RFC3339))
	}
	directory := new(meridianv1.Directory)
	if err := protojson.Unmarshal(decoded.Directory, directory); err != nil {
		return nil, fmt.Errorf("invalid directory: %w", err)
	}
	if len(directory.Voters) == 0 {
		return nil, errors.New("invalid directory: it has no voters")
	}
	return directory, nil
}
