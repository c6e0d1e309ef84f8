package regional

import "slices"

const (
	// fullEntrySize is the size at which an entry takes no more commands.
	fullEntrySize = 128 << 10
	// Commands wait, and so form full entries, while maxPipelineEntries or
	// maxPipelineSize bytes are unapplied. With a limit of a few entries, most commands
	// wait for an earlier commit before their own (journal/separate-machines.md).
	maxPipelineEntries = 64
	maxPipelineSize    = 4 * fullEntrySize
	// maxFullEntries is the only limit on full entries.
	maxFullEntries = 16
	// maxReclaimEntries keeps many small entries from multiplying the reclaim work
	// that is ahead of a command.
	maxReclaimEntries = 4
)

// pipeline limits the entries that a leader has proposed and not yet applied.
type pipeline struct {
	// entries is in log order. The other fields are sums over it.
	entries                       []pipelineEntry
	size, fullCount, reclaimCount int
}

type pipelineEntry struct {
	// size excludes a reclaim command.
	size       int
	hasReclaim bool
}

// admitsEntry reports whether an entry may be proposed for pendingSize bytes of
// commands. An entry without any only reclaims.
func (p *pipeline) admitsEntry(pendingSize int) bool {
	switch {
	case pendingSize == 0:
		return len(p.entries) == 0
	case pendingSize < fullEntrySize:
		return len(p.entries) < maxPipelineEntries && p.size < maxPipelineSize
	default:
		return p.fullCount < maxFullEntries
	}
}

// admitsReclaim reports whether an entry of entrySize bytes may also reclaim.
func (p *pipeline) admitsReclaim(entrySize int) bool {
	return entrySize >= fullEntrySize || p.reclaimCount < maxReclaimEntries
}

func (p *pipeline) addEntry(entry pipelineEntry) {
	p.entries = append(p.entries, entry)
	p.updateSums(entry, 1)
}

func (p *pipeline) removeOldestEntry() {
	p.updateSums(p.entries[0], -1)
	p.entries = slices.Delete(p.entries, 0, 1)
}

func (p *pipeline) updateSums(entry pipelineEntry, sign int) {
	p.size += sign * entry.size
	if entry.size >= fullEntrySize {
		p.fullCount += sign
	}
	if entry.hasReclaim {
		p.reclaimCount += sign
	}
}
