// Package backup reads and writes the file that a cluster is restored from.
//
// A backup holds the directory only. Locks are leases, so none outlives the
// loss of a cluster.
package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/vfs"
)

const (
	formatName = "meridian-backup"
	// latestVersion bounds the version of a file, which is that of its directory.
	latestVersion = 3
	// maxClockLag is how far a reader's wall clock may be behind the writer's.
	maxClockLag = time.Minute
)

type document struct {
	Format    string          `json:"format"`
	Version   int             `json:"version"`
	CreatedAt time.Time       `json:"created_at"`
	Directory json.RawMessage `json:"directory"`
}

// Write replaces the file at path with a backup of directory, atomically and durably.
func Write(path string, directory *meridianv1.Directory) error {
	encodedDirectory, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(directory)
	if err != nil {
		return fmt.Errorf("encode directory: %w", err)
	}
	data, err := json.MarshalIndent(document{formatName, max(int(directory.GetVersion()), 1), time.Now().UTC(), encodedDirectory}, "", "  ")
	if err != nil {
		return fmt.Errorf("encode backup: %w", err)
	}
	if err := vfs.WriteFileAtomically(path, append(data, '\n')); err != nil {
		return fmt.Errorf("write backup %s: %w", path, err)
	}
	return nil
}

// Read returns the directory in the backup at path.
func Read(path string) (*meridianv1.Directory, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read backup: %w", err)
	}
	directory, err := decodeDocument(data)
	if err != nil {
		return nil, fmt.Errorf("read backup %s: %w", path, err)
	}
	return directory, nil
}

func decodeDocument(data []byte) (*meridianv1.Directory, error) {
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
