package grantarchive

import (
	"bytes"
	"path/filepath"
	"syscall"

	"go.etcd.io/bbolt"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

const (
	// With less than minFreeSize on the disk, no history grows beyond minGrownSize, so that the log keeps its space.
	minFreeSize  = 2 << 30
	minGrownSize = 16 << 20
	// maxTrimmedSize bounds the work of one transaction after a limit was lowered. It exceeds the size of any write.
	maxTrimmedSize = 64 << 20
)

type trimLimits struct {
	now       int64
	isDiskLow bool
}

func isDiskLow(path string) bool {
	var volume syscall.Statfs_t
	return syscall.Statfs(filepath.Dir(path), &volume) == nil && volume.Bavail*uint64(volume.Bsize) < minFreeSize
}

func (l trimLimits) hasExpired(h *history, time int64) bool {
	return (l.now-time)/1000 > int64(h.Settings.GetRetentionMs())
}

// trimAllHistories also reaches the histories of namespaces that have moved away, or were deleted.
func trimAllHistories(transaction *bbolt.Tx, limits trimLimits) error {
	var names [][]byte
	cursor := transaction.Cursor()
	for name, _ := cursor.Seek([]byte{formatVersion}); name != nil && name[0] == formatVersion; name, _ = cursor.Next() {
		names = append(names, bytes.Clone(name))
	}
	for _, name := range names {
		h, err := loadHistory(transaction.Bucket(name))
		if err != nil {
			return err
		}
		if h.trimSegments(limits, h.Size) {
			h.putValue([]byte{headerKind}, protocol.Marshal(h.StoredHistory))
		}
		if h.err != nil {
			return h.err
		}
	}
	return nil
}

// trimSegments deletes the oldest segments while they exceed a limit, and reports whether there were any.
func (h *history) trimSegments(limits trimLimits, previousSize uint64) bool {
	maxSize := protocol.GetHistorySize(h.Settings)
	if limits.isDiskLow {
		maxSize = min(maxSize, max(previousSize, minGrownSize))
	}
	var trimmedSize uint64
	for trimmedSize < maxTrimmedSize && h.err == nil {
		oldest := h.findNextSegment(0)
		switch {
		case oldest == nil:
			return trimmedSize > 0
		case limits.hasExpired(h, oldest.Block.EndedAtUs):
			h.TrimCause = meridianv1.GapCause_GAP_CAUSE_RETENTION
		case h.Size > maxSize:
			h.TrimCause = meridianv1.GapCause_GAP_CAUSE_SIZE_LIMIT
		default:
			return trimmedSize > 0
		}
		h.trimSegment(oldest)
		trimmedSize += oldest.StoredSize
	}
	return true
}

// trimSegment keeps the grants that outlast the segment, as spans.
func (h *history) trimSegment(oldest *peerpb.GrantSegment) {
	var ended []grantlog.Record
	for span := range h.iterateSpans(oldest.Block.After, oldest.Block.Last) { // The segment was fetched after these were stored.
		if span.EndRevision <= oldest.Block.Last {
			ended = append(ended, grantlog.Record{Token: span.Token, Name: bytes.Clone(span.Name)})
		}
	}
	for i := range ended {
		h.deleteSpan(&ended[i])
	}
	h.readSegment(oldest, func(record *grantlog.Record) {
		if !record.HasStart {
			h.deleteSpan(record)
		} else if record.EndRevision == 0 {
			span := h.findSpan(record)
			record.SetEnd(&span)
			h.putSpan(record)
		}
	})
	h.deleteSegment(oldest)
	h.TrimmedRevision, h.TrimmedAtUs = oldest.Block.Last, max(oldest.Block.EndedAtUs, oldest.LastEventUs)
}
