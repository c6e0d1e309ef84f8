package electionset

import (
	"maps"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

// maxHandoverRecords bounds a handoverHistory to about 10 MB.
const maxHandoverRecords = 4 * maxElectionsPerSet

// handoverHistory counts each lock's recent handovers. Every replica sees them in the log, so a
// planner that starts during a redeploy knows which elections have moved. The zero value is empty.
type handoverHistory struct {
	// records is keyed by hashPath.
	records      map[uint64]handoverRecord
	nextExpiryAt clock.Instant
}

type handoverRecord struct {
	count     int
	expiresAt clock.Instant
}

func hashPath(namespace, lockName string) uint64 {
	return hashBytes([]byte(namespace + "/" + lockName))
}

// RecordHandover follows, at every replica, a release that names a successor.
func (r *Registry) RecordHandover(now clock.Instant, namespace, lockName string) {
	h := &r.handovers
	if h.records == nil {
		h.records = map[uint64]handoverRecord{}
	}
	if now >= h.nextExpiryAt {
		maps.DeleteFunc(h.records, func(_ uint64, record handoverRecord) bool { return now >= record.expiresAt })
		h.nextExpiryAt = now.Add(historyRetention)
	}
	if count := h.countHandovers(now, namespace, lockName); count > 0 || len(h.records) < maxHandoverRecords {
		h.records[hashPath(namespace, lockName)] = handoverRecord{count + 1, now.Add(historyRetention)}
	}
}

func (h *handoverHistory) countHandovers(now clock.Instant, namespace, lockName string) int {
	if record := h.records[hashPath(namespace, lockName)]; now < record.expiresAt {
		return record.count
	}
	return 0
}
