package delegation

import (
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

// unpacedScanSize is the number of namespaces below which a scan may run in every plan.
const unpacedScanSize = 512

// scanPacer spaces the repetitions of a scan in proportion to its size, so that its share of the CPU is constant.
type scanPacer struct{ nextScanAt clock.Instant }

// admitScan reports whether a scan of namespaceCount entries may run now.
func (p *scanPacer) admitScan(namespaceCount int, intervalPerNamespace time.Duration, now clock.Instant) bool {
	if now < p.nextScanAt {
		return false
	}
	p.nextScanAt = now.Add(time.Duration(max(namespaceCount-unpacedScanSize, 0)) * intervalPerNamespace)
	return true
}
