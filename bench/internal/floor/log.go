package floor

import (
	"context"
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

const (
	logSize   = 16 << 20
	blockSize = 4 << 10
)

// syncEntries writes entries to a circular log in directory, and calls onSynced
// after each fdatasync, until ctx ends.
func syncEntries(ctx context.Context, directory string, entries *batcher[frame], onSynced func([]frame)) error {
	file, err := createZeroedFile(directory)
	if err != nil {
		return err
	}
	defer file.Close()
	data, offset := make([]byte, logSize), 0
	return entries.consumeBatches(ctx, 0, func(batch []frame) error {
		for size := sumSizes(batch); size > 0; {
			count, err := file.WriteAt(data[:min(size, logSize-offset)], int64(offset))
			if err != nil {
				return err
			}
			size, offset = size-count, (offset+count)%logSize
		}
		if err := unix.Fdatasync(int(file.Fd())); err != nil {
			return err
		}
		onSynced(batch)
		return nil
	})
}

// createZeroedFile returns an unlinked file whose blocks are written and synced, so
// that overwriting one changes no metadata.
func createZeroedFile(directory string) (*os.File, error) {
	file, err := os.CreateTemp(directory, "meridian-floor-")
	if err != nil {
		return nil, err
	}
	zeros := make([]byte, blockSize)
	for index := 0; index < logSize/blockSize && err == nil; index++ {
		_, err = file.Write(zeros)
	}
	if err := errors.Join(err, os.Remove(file.Name()), file.Sync()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
