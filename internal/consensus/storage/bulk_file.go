package storage

import (
	"bufio"
	"errors"
	"io"

	"github.com/cinderholt/meridian/internal/platform/vfs"
)

const (
	// bulkSyncInterval bounds the dirty bytes of a snapshot or spare, and thereby
	// how much I/O a concurrent Append's sync can be queued behind.
	bulkSyncInterval = 256 << 10
	bulkBufferSize   = 32 << 10
)

// syncingWriter writes a file sequentially and syncs it every bulkSyncInterval bytes.
type syncingWriter struct {
	file   vfs.File
	offset int64
}

func (w *syncingWriter) Write(data []byte) (total int, err error) {
	for total < len(data) && err == nil {
		chunkSize := min(len(data)-total, int(bulkSyncInterval-w.offset%bulkSyncInterval))
		chunkSize, err = w.file.WriteAt(data[total:total+chunkSize], w.offset)
		total += chunkSize
		w.offset += int64(chunkSize)
		if err == nil && w.offset%bulkSyncInterval == 0 {
			err = w.file.Sync()
		}
	}
	return total, err
}

// writeBulkFile creates a file with durable contents, or removes it on failure.
// A write error fails the call even if writeContents ignores it.
func (s *Store) writeBulkFile(name string, writeContents func(io.Writer) error) error {
	file, err := s.options.FS.Create(s.getPath(name))
	if err != nil {
		return err
	}
	writer := bufio.NewWriterSize(&syncingWriter{file: file}, bulkBufferSize)
	if err = writeContents(writer); err == nil {
		err = writer.Flush()
	}
	if err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, s.options.FS.RemoveAll(s.getPath(name)))
	}
	return nil
}
