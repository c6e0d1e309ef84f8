package result

import "time"

// Bitmap has one bit for each millisecond of a run. Unlike each worker's longest
// gap, bitmaps merge into the gap of the whole fleet.
type Bitmap []byte

// Gap is a period without a granted lock, in milliseconds.
type Gap struct {
	Start  int64 `json:"start_ms"`
	Length int64 `json:"length_ms"`
}

func newBitmap(duration time.Duration) Bitmap { return make(Bitmap, (duration.Milliseconds()+7)/8) }

func (b Bitmap) markTime(offset time.Duration) {
	index := offset.Milliseconds()
	b[index/8] |= 1 << (index % 8)
}

func (b Bitmap) mergeBitmap(other Bitmap) {
	for index := range b {
		b[index] |= other[index]
	}
}

func (b Bitmap) findLongestGap(from, to time.Duration) (longest Gap) {
	start := from.Milliseconds()
	for index := start; index < to.Milliseconds(); index++ {
		if b[index/8]&(1<<(index%8)) != 0 {
			start = index + 1
		} else if length := index + 1 - start; length > longest.Length {
			longest = Gap{start, length}
		}
	}
	return longest
}
