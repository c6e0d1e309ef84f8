package grantarchive

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"path/filepath"
	"syscall"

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

// getFreeSize returns the highest size if the volume of path reports none.
func getFreeSize(path string) uint64 {
	var volume syscall.Statfs_t
	if syscall.Statfs(filepath.Dir(path), &volume) != nil {
		return math.MaxUint64
	}
	return volume.Bavail * uint64(volume.Bsize)
}

func isDiskLow(path string) bool { return getFreeSize(path) < minFreeSize }

// Maintain implements grantlog.Archive.
func (a *Archive) Maintain(limits *grantlog.Limits) (result grantlog.Maintenance, err error) {
	a.legacy.recordLimits(limits)
	salvaged, salvageErr := a.continueSalvage()
	result, err = a.continueImport()
	result.HasMoreWork, result.Incomplete = result.HasMoreWork || salvaged.HasMoreWork, append(result.Incomplete, salvaged.Incomplete...)
	err = errors.Join(salvageErr, err)
	if result.HasHistories = a.hasFile(); limits == nil || !result.HasHistories {
		return result, err
	}
	if limits.IsUpgradeFinished {
		err = errors.Join(err, a.legacy.removeFile())
	}
	isDiskLow := a.isDiskLow(a.path)
	return result, errors.Join(err, a.runTransaction(func(s *store) {
		var trimmedSize uint64
		for _, found := range s.listHistories() {
			id := decodeHistoryID(found.key)
			h := loadHistory(s, id, found.number)
			previous := h.CloneVT()
			// A history that was disabled or deleted keeps its last settings.
			h.Settings = cmp.Or(limits.FindSettings(id), h.Settings)
			expiredBefore, maxSize := limits.Time-1000*int64(h.Settings.GetRetentionMs()), protocol.GetHistorySize(h.Settings)
			trimmedSize += h.trimSegments(expiredBefore, maxSize)
			h.IsTrimmedRangeMissing = limits.Time != 0 && h.TrimmedRevision > 0 && h.TrimmedAtUs >= expiredBefore && h.TrimMaxSize < maxSize && !isDiskLow
			if h.IsTrimmedRangeMissing && !previous.IsTrimmedRangeMissing {
				result.Incomplete = append(result.Incomplete, grantlog.TrimmedHistory{History: id, TrimmedRevision: h.TrimmedRevision})
			}
			if !h.EqualVT(previous) {
				h.putHeader()
			}
			if trimmedSize >= maxTrimmedSize {
				result.HasMoreWork = true
				return
			}
		}
	}))
}

// trimSegments deletes the oldest segments while they ended before expiredBefore or h exceeds maxSize, and returns their size.
func (h *history) trimSegments(expiredBefore int64, maxSize uint64) (trimmedSize uint64) {
	for trimmedSize < maxTrimmedSize && h.err == nil {
		oldest := h.findNextSegment(0)
		switch {
		case oldest == nil:
			return trimmedSize
		// The times of a block are from the clock of one leader, which may have been behind. Guard HISTORY_RECORDED_TIME.
		case max(oldest.Block.EndedAtUs, oldest.LastEventUs, oldest.Block.RecordedAtUs) < expiredBefore:
			h.TrimCause, h.TrimMaxSize = meridianv1.GapCause_GAP_CAUSE_RETENTION, 0
		case h.Size > maxSize:
			h.TrimCause, h.TrimMaxSize = meridianv1.GapCause_GAP_CAUSE_SIZE_LIMIT, maxSize
		default:
			return trimmedSize
		}
		h.trimSegment(oldest)
		trimmedSize += oldest.StoredSize
	}
	return trimmedSize
}

// shortenTrimmedRange precedes the insertion of a block that was deleted once.
func (h *history) shortenTrimmedRange(block *peerpb.GrantBlock) {
	if h.TrimmedRevision, h.TrimmedAtUs = block.After, block.StartedAtUs; startsHistory(block) {
		h.TrimmedRevision, h.TrimmedAtUs = 0, 0
	}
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
	h.IsTrimmedRangeMissing = false
}
