package lockstore

import (
	"math/bits"

	"github.com/cinderholt/meridian/internal/platform/cpucache"
	"github.com/cinderholt/meridian/internal/platform/invariant"
)

const (
	// A hash selects one of 64 shards, which grow separately, so that no command
	// waits for a rehash of millions of entries.
	shardBits = 6
	// An index has one shard up to maxUnshardedCount entries, because 64 would be most of the memory of a small table.
	maxUnshardedCount = 64 * maxBucketLoad

	bucketCapacity = 7
	// A shard doubles when its buckets average more than maxBucketLoad entries.
	maxBucketLoad = 5

	// These have the lowest and the highest bit of each tag.
	tagLowBits, tagHighBits = 0x01010101010101, 0x80808080808080
	overflowShift           = 8 * bucketCapacity
	// An overflow count that reaches maxOverflowCount keeps it until the shard doubles.
	maxOverflowCount = 0xff
)

// indexBucket is one cache line. A lookup compares all of its tags at once, and a removal
// moves no other entry, so neither has a branch that depends on an entry's position.
type indexBucket[T any] struct {
	// The low bytes of control are the entries' tags, or 0 where there is no entry. The highest
	// is the overflow count: the entries that are in later buckets because this one was full.
	control uint64
	hashes  [bucketCapacity]uint32
	records [bucketCapacity]Slot[T]
}

// getTag returns the bits of hash that follow those of the shard, with the highest bit set.
func getTag(hash uint32) uint64 { return uint64(uint8(hash>>(32-shardBits-7)) | 0x80) }

// matchTag returns the highest bit of each tag that equals that of hash. It may include other entries, but no vacancy.
func (b *indexBucket[T]) matchTag(hash uint32) uint64 {
	difference := b.control ^ getTag(hash)*tagLowBits
	return (difference - tagLowBits) &^ difference & tagHighBits
}

func getFirstPosition(tagBits uint64) int { return bits.TrailingZeros64(tagBits) / 8 }

func (b *indexBucket[T]) getOverflowCount() uint64 { return b.control >> overflowShift }

// indexShard probes its buckets linearly. Their number is a power of two.
type indexShard[T any] struct {
	buckets []indexBucket[T]
	count   int
}

// hashIndex finds slab records by a hash of their key. Unlike a map keyed by
// string it holds no pointers, and it leaves no tombstones under single-use keys.
type hashIndex[T any] struct {
	// The length of shards is 0, 1 or 1<<shardBits.
	shards []indexShard[T]
}

func (h *hashIndex[T]) getShard(hash uint32) *indexShard[T] {
	return &h.shards[int(hash>>(32-shardBits))&(len(h.shards)-1)]
}

func (h *hashIndex[T]) getBuckets(hash uint32) []indexBucket[T] {
	if h.shards == nil {
		return nil
	}
	return h.getShard(hash).buckets
}

// find takes nil for matches to accept any record with hash.
func (h *hashIndex[T]) find(hash uint32, matches func(Slot[T]) bool) Slot[T] {
	buckets := h.getBuckets(hash)
	for distance := range buckets { // Every bucket may have overflowed.
		bucket := &buckets[(int(hash)+distance)&(len(buckets)-1)]
		for tagBits := bucket.matchTag(hash); tagBits != 0; tagBits &= tagBits - 1 {
			if i := getFirstPosition(tagBits); bucket.hashes[i] == hash && (matches == nil || matches(bucket.records[i])) {
				return bucket.records[i]
			}
		}
		if bucket.getOverflowCount() == 0 {
			break
		}
	}
	return 0
}

// FindHash returns the first record with hash, whatever its key.
func (h *hashIndex[T]) FindHash(hash uint32) Slot[T] { return h.find(hash, nil) }

// Prefetch loads the bucket where the search for hash starts.
func (h *hashIndex[T]) Prefetch(hash uint32) {
	if buckets := h.getBuckets(hash); len(buckets) > 0 {
		cpucache.Prefetch(&buckets[int(hash)&(len(buckets)-1)])
	}
}

func (h *hashIndex[T]) insert(hash uint32, record Slot[T]) {
	if h.shards == nil {
		h.shards = make([]indexShard[T], 1)
	} else if len(h.shards) == 1 && h.shards[0].count == maxUnshardedCount {
		previous := h.shards[0].buckets
		h.shards = make([]indexShard[T], 1<<shardBits)
		visitEntries(previous, h.insert)
	}
	shard := h.getShard(hash)
	if shard.count++; shard.count > len(shard.buckets)*maxBucketLoad {
		shard.doubleBuckets()
	}
	shard.storeEntry(hash, record)
}

func (s *indexShard[T]) doubleBuckets() {
	previous := s.buckets
	s.buckets = make([]indexBucket[T], max(2*len(previous), 1))
	visitEntries(previous, s.storeEntry)
}

func visitEntries[T any](buckets []indexBucket[T], visit func(hash uint32, record Slot[T])) {
	for index := range buckets {
		bucket := &buckets[index]
		for tagBits := bucket.control & tagHighBits; tagBits != 0; tagBits &= tagBits - 1 {
			visit(bucket.hashes[getFirstPosition(tagBits)], bucket.records[getFirstPosition(tagBits)])
		}
	}
}

func (s *indexShard[T]) storeEntry(hash uint32, record Slot[T]) {
	for index := int(hash); ; index++ {
		bucket := &s.buckets[index&(len(s.buckets)-1)]
		if vacancies := ^bucket.control & tagHighBits; vacancies != 0 {
			i := getFirstPosition(vacancies)
			bucket.control, bucket.hashes[i], bucket.records[i] = bucket.control|getTag(hash)<<(8*i), hash, record
			return
		}
		if bucket.getOverflowCount() < maxOverflowCount {
			bucket.control += 1 << overflowShift
		}
	}
}

// remove deletes record, which must be present under hash.
func (h *hashIndex[T]) remove(hash uint32, record Slot[T]) {
	shard := h.getShard(hash)
	shard.count--
	for distance := range shard.buckets {
		bucket := &shard.buckets[(int(hash)+distance)&(len(shard.buckets)-1)]
		for tagBits := bucket.matchTag(hash); tagBits != 0; tagBits &= tagBits - 1 {
			if i := getFirstPosition(tagBits); bucket.records[i] == record {
				bucket.control &^= 0xff << (8 * i)
				return
			}
		}
		if bucket.getOverflowCount() < maxOverflowCount {
			bucket.control -= 1 << overflowShift
		}
	}
	invariant.Failf("record %d is not in its index under hash %08x", record, hash)
}
