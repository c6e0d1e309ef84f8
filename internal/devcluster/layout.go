package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// releaseTimeout is how long the processes of a cluster that was just killed
// may take to release its directory lock and its ports.
const releaseTimeout = 2 * time.Second

// layout is the absolute path of a cluster's data directory.
type layout string

func newLayout(dataDirectory string) (layout, error) {
	if dataDirectory == "" {
		return "", errors.New("the data directory must not be empty")
	}
	path, err := filepath.Abs(dataDirectory)
	return layout(path), err
}

func (l layout) join(name string) string          { return filepath.Join(string(l), name) }
func (l layout) manifestPath() string             { return l.join("cluster.json") }
func (l layout) certificateDirectory() string     { return l.join("certs") }
func (l layout) configDirectory() string          { return l.join("config") }
func (l layout) controlDirectory() string         { return l.join("control") }
func (l layout) logDirectory() string             { return l.join("logs") }
func (l layout) nodesDirectory() string           { return l.join("nodes") }
func (l layout) diskDirectory(node string) string { return filepath.Join(l.nodesDirectory(), node) }
func (l layout) logPath(node string) string       { return filepath.Join(l.logDirectory(), node+".log") }
func (l layout) configPath(site string) string {
	return filepath.Join(l.configDirectory(), site+".toml")
}

// acquireLock creates the directory and locks it. Every child process inherits
// the returned file, so the lock is free only when all of them have exited.
func (l layout) acquireLock(ctx context.Context) (*os.File, error) {
	for _, directory := range []string{l.controlDirectory(), l.configDirectory(), l.logDirectory()} {
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return nil, fmt.Errorf("create data directory: %w", err)
		}
	}
	file, err := os.OpenFile(filepath.Join(l.controlDirectory(), "lock"), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	err = retryUntilSuccess(ctx, releaseTimeout, func(context.Context) error {
		return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	})
	if err == nil {
		return file, nil
	}
	file.Close()
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, fmt.Errorf("another dev cluster is running in %s: stop it, or use another --data-dir", l)
	}
	return nil, fmt.Errorf("lock %s: %w", file.Name(), err)
}
