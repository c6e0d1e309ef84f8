package contention

import (
	"bytes"
	"hash/crc32"
)

const (
	bucketCount     = 256
	slotsPerBucket  = 4
	counterCapacity = bucketCount * slotsPerBucket
)

var hashTable = crc32.MakeTable(crc32.Castagnoli)

// counter sums the values of one name since that name last entered the sketch.
type counter struct {
	name                   []byte
	count, total, maxValue uint64
}

// bucket keeps what a miss reads in one cache line.
type bucket struct {
	hashes  [slotsPerBucket]uint32
	credits [slotsPerBucket]uint64
}

// sketch finds the names with the greatest totals in constant space and time. A name without a counter spends
// its value on the lowest credit of its bucket, and replaces that counter if the value is greater.
// So a counter never exceeds the true total, and infrequent names replace each other.
type sketch struct {
	buckets  [bucketCount]bucket
	counters [bucketCount][slotsPerBucket]counter
}

func (s *sketch) addValue(name []byte, value uint64) {
	hash := crc32.Checksum(name, hashTable)
	b, counters := &s.buckets[hash%bucketCount], &s.counters[hash%bucketCount]
	weight, lowest := max(value, 1), 0
	for i := range slotsPerBucket {
		if c := &counters[i]; b.hashes[i] == hash && bytes.Equal(c.name, name) {
			b.credits[i] += weight
			c.count, c.total, c.maxValue = c.count+1, c.total+value, max(c.maxValue, value)
			return
		}
		if b.credits[i] < b.credits[lowest] {
			lowest = i
		}
	}
	if b.credits[lowest] >= weight {
		b.credits[lowest] -= weight
		return
	}
	b.hashes[lowest], b.credits[lowest] = hash, weight-b.credits[lowest]
	c := &counters[lowest]
	c.name, c.count, c.total, c.maxValue = append(c.name[:0], name...), 1, value, value
}

// drainCounters visits each counter in use, and empties the sketch.
func (s *sketch) drainCounters(visit func(*counter)) {
	for i := range s.counters {
		for j := range s.counters[i] {
			if c := &s.counters[i][j]; c.count > 0 {
				visit(c)
				*c = counter{name: c.name[:0]}
			}
		}
	}
	clear(s.buckets[:])
}
