package lockstore

import "github.com/cinderholt/meridian/internal/platform/cpucache"

// A hash selects one of 64 shards, which grow separately, so that no command
// waits for a rehash of millions of entries.
const (
	shardBits        = 6
	minShardCapacity = 8
)

type indexEntry[T any] struct {
	hash   uint32
	record Slot[T]
}

// indexShard uses linear probing. Its capacity is a power of two.
type indexShard[T any] struct {
	entries []indexEntry[T]
	count   int
}

// hashIndex finds slab records by a hash of their key. Unlike a map keyed by
// string it holds no pointers, and it leaves no tombstones under single-use keys.
type hashIndex[T any] struct {
	// shards is nil until the first insertion, because it would be most of the memory of an idle table.
	shards *[1 << shardBits]indexShard[T]
}

func (h *hashIndex[T]) getShard(hash uint32) *indexShard[T] { return &h.shards[hash>>(32-shardBits)] }

func (h *hashIndex[T]) getEntries(hash uint32) []indexEntry[T] {
	if h.shards == nil {
		return nil
	}
	return h.getShard(hash).entries
}

// find takes nil for matches to accept any record with hash.
func (h *hashIndex[T]) find(hash uint32, matches func(Slot[T]) bool) Slot[T] {
	entries := h.getEntries(hash)
	if len(entries) == 0 {
		return 0
	}
	mask := uint32(len(entries) - 1)
	for i := hash & mask; ; i = (i + 1) & mask {
		if entry := entries[i]; entry.record == 0 || entry.hash == hash && (matches == nil || matches(entry.record)) {
			return entry.record
		}
	}
}

// FindHash returns the first record with hash, whatever its key.
func (h *hashIndex[T]) FindHash(hash uint32) Slot[T] { return h.find(hash, nil) }

// Prefetch loads the entry where the search for hash starts.
func (h *hashIndex[T]) Prefetch(hash uint32) {
	if entries := h.getEntries(hash); len(entries) > 0 {
		cpucache.Prefetch(&entries[hash&uint32(len(entries)-1)])
	}
}

func (h *hashIndex[T]) insert(hash uint32, record Slot[T]) {
	if h.shards == nil {
		h.shards = new([1 << shardBits]indexShard[T])
	}
	shard := h.getShard(hash)
	if shard.count++; shard.count*3 > len(shard.entries)*2 {
		previous := shard.entries
		shard.entries = make([]indexEntry[T], max(2*len(previous), minShardCapacity))
		for _, entry := range previous {
			if entry.record != 0 {
				shard.storeEntry(entry)
			}
		}
	}
	shard.storeEntry(indexEntry[T]{hash, record})
}

func (s *indexShard[T]) storeEntry(entry indexEntry[T]) {
	mask := uint32(len(s.entries) - 1)
	i := entry.hash & mask
	for s.entries[i].record != 0 {
		i = (i + 1) & mask
	}
	s.entries[i] = entry
}

// Remove deletes record, which must be present under hash.
func (h *hashIndex[T]) remove(hash uint32, record Slot[T]) {
	shard := h.getShard(hash)
	entries, mask := shard.entries, uint32(len(shard.entries)-1)
	vacant := hash & mask
	for entries[vacant].record != record {
		vacant = (vacant + 1) & mask
	}
	// Moves back each later entry whose probe sequence crosses the vacancy.
	for i := (vacant + 1) & mask; entries[i].record != 0; i = (i + 1) & mask {
		if (i-entries[i].hash)&mask >= (i-vacant)&mask {
			entries[vacant], vacant = entries[i], i
		}
	}
	entries[vacant] = indexEntry[T]{}
	shard.count--
}
