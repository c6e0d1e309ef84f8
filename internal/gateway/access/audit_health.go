package access

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	auditCheckInterval = time.Second
	// The audit log leaves a quarter of its volume free, up to maxReservedSpace, wherever its rotated files are.
	maxReservedSpace = 2 << 30
	// A new file may still reach minAuditSize, so that operators can act on a node whose volume is nearly full.
	minAuditSize = 1 << 20
	probeSuffix  = ".probe"
)

// GetFailure returns the reason why SyncRecord would fail for some identity, or nil. It does not access the disk.
func (l *AuditLog) GetFailure() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.checkedAt) > auditCheckInterval+AuditTimeout {
		return fmt.Errorf("an access to %s has taken more than %s", l.path, AuditTimeout)
	}
	return cmp.Or(l.lastErr, l.shares.lastErr)
}

func (l *AuditLog) recordResult(err error) {
	size, limit := measureAuditFile(l.path)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastErr, l.checkedAt = err, time.Now()
	l.shares.setFileSize(size, limit)
}

// waitForLine keeps the result of GetFailure current while the queue is empty. After a failure, it returns a line of its own.
func (l *AuditLog) waitForLine() (line auditLine, isOpen bool) {
	for {
		select {
		case line, isOpen = <-l.queue:
			return line, isOpen
		case <-time.After(auditCheckInterval):
		}
		err := cmp.Or(checkFreeSpace(l.path), checkWritable(l.path))
		if err == nil && l.lastErr != nil { // Only this goroutine writes lastErr.
			if err = l.appendLines(nil); err == nil {
				err = probeVolume(l.path)
			}
			if err == nil {
				return auditLine{Time: time.Now().UTC(), AuditRecord: AuditRecord{Event: auditResumed}, EncodedRequest: []byte("{}")}, true
			}
		}
		l.recordResult(err)
	}
}

// probeVolume predicts whether an append to path would fail. It writes to another file at the same
// offset, because a line would stay in the log although its sync has failed.
func probeVolume(path string) error {
	info, err := os.Stat(path)
	if err = cmp.Or(err, checkFreeSpace(path), checkGrowable(path)); err != nil {
		return err
	}
	file, err := os.OpenFile(path+probeSuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{'\n'}, info.Size())
	return errors.Join(err, file.Sync(), file.Close(), os.Remove(file.Name()))
}

// checkWritable finds a read-only volume, missing permissions and the process's limit on file sizes, without a write.
func checkWritable(path string) error {
	info, err := os.Stat(path)
	if errors.Is(err, os.ErrNotExist) { // The next write creates a rotated file again.
		return os.NewSyscallError("access "+filepath.Dir(path), unix.Access(filepath.Dir(path), unix.W_OK))
	}
	var limit unix.Rlimit
	if err == nil && unix.Getrlimit(unix.RLIMIT_FSIZE, &limit) == nil && uint64(info.Size())+auditLineOverhead > limit.Cur {
		err = unix.EFBIG
	}
	return os.NewSyscallError("access "+path, cmp.Or(err, unix.Access(path, unix.W_OK)))
}

// checkFreeSpace keeps the file at path from filling its volume, which would stop the node's replicas.
func checkFreeSpace(path string) error {
	if size, limit := measureAuditFile(path); limit == 0 || size > limit {
		return fmt.Errorf("the size of %s (%d bytes) exceeds the free space that it may use (%d bytes); move it and its rotated files to another volume", path, size, limit)
	}
	return nil
}

// measureAuditFile returns no limit if the file is missing, or its volume reports no size.
func measureAuditFile(path string) (size, limit uint64) {
	var volume syscall.Statfs_t
	info, err := os.Stat(path)
	if err != nil || syscall.Statfs(path, &volume) != nil || volume.Blocks == 0 {
		return 0, math.MaxUint64
	}
	return uint64(info.Size()), getAuditSizeLimit(volume.Blocks*uint64(volume.Bsize), volume.Bavail*uint64(volume.Bsize))
}

func getAuditSizeLimit(volumeSize, freeSize uint64) uint64 {
	return max(freeSize-min(freeSize, volumeSize/4, maxReservedSpace), min(freeSize/4, minAuditSize))
}
