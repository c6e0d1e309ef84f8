package lockstore

import (
	"math/rand/v2"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestIndexBucketIsOneCacheLine(t *testing.T) {
	require.EqualValues(t, 64, unsafe.Sizeof(indexBucket[Lock]{}))
}

func TestIndexFindsExactlyItsRecordsUnderChurn(t *testing.T) {
	for name, hashMask := range map[string]uint32{
		"random hashes": 0xffffffff, "one shard": 0x03ffffff, "one bucket": 0x03ff0000, "one tag": 0x0000ffff, "four hashes": 3,
	} {
		t.Run(name, func(t *testing.T) {
			const slotCount = 1500 // Colliding hashes then saturate the overflow counts.
			random := rand.New(rand.NewPCG(1, 2))
			var index hashIndex[Lock]
			var hashes [slotCount]uint32
			var isPresent [slotCount]bool
			findSlot := func(slot LockSlot) LockSlot {
				return index.find(hashes[slot], func(candidate LockSlot) bool {
					require.True(t, isPresent[candidate] && hashes[candidate] == hashes[slot])
					return candidate == slot
				})
			}
			for range 10_000 {
				slot := LockSlot(1 + random.IntN(slotCount-1))
				if isPresent[slot] {
					require.Equal(t, slot, findSlot(slot))
					index.remove(hashes[slot], slot)
					isPresent[slot] = false
					require.Zero(t, findSlot(slot))
				} else {
					hashes[slot], isPresent[slot] = random.Uint32()&hashMask, true
					index.insert(hashes[slot], slot)
					require.Equal(t, slot, findSlot(slot))
				}
			}
		})
	}
}

func TestRemovalsClearTheOverflowCounts(t *testing.T) {
	const recordCount = 100
	var index hashIndex[Lock]
	for slot := range LockSlot(recordCount) {
		index.insert(0, slot+1)
	}
	require.EqualValues(t, recordCount-bucketCapacity, index.getBuckets(0)[0].getOverflowCount())
	for slot := range LockSlot(recordCount) {
		index.remove(0, slot+1)
	}
	for _, bucket := range index.getBuckets(0) {
		require.Zero(t, bucket.control)
	}
}
