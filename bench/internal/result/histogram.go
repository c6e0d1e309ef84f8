package result

import (
	"encoding/binary"
	"errors"
	"time"

	hdrhistogram "github.com/HdrHistogram/hdrhistogram-go"
)

// maxLatency is the greatest value that a histogram distinguishes.
const maxLatency = 10 * time.Minute

// Histogram precisions, in significant decimal digits. The timeline has one
// histogram per second and class, so it accepts an error of up to +6.25%.
const (
	totalPrecision    = 3
	timelinePrecision = 1
)

// Histogram is an HDR histogram of durations with microsecond resolution. The
// zero value is empty.
type Histogram struct{ hdr *hdrhistogram.Histogram }

// Percentiles summarizes a Histogram, in milliseconds.
type Percentiles struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
}

// Record adds value to the histogram.
func (h *Histogram) Record(value time.Duration) { h.recordWithPrecision(value, totalPrecision) }

func (h *Histogram) recordWithPrecision(value time.Duration, precision int) {
	h.allocateCounts(precision)
	_ = h.hdr.RecordValue(min(max(value, 0), maxLatency).Microseconds()) // Only a value out of range fails.
}

func (h *Histogram) allocateCounts(precision int) {
	if h.hdr == nil {
		h.hdr = hdrhistogram.New(1, maxLatency.Microseconds(), precision)
	}
}

// Merge adds the values of other.
func (h *Histogram) Merge(other Histogram) {
	if other.hdr != nil {
		h.allocateCounts(int(other.hdr.SignificantFigures()))
		h.hdr.Merge(other.hdr)
	}
}

// ComputePercentiles returns upper bounds on the percentiles.
func (h Histogram) ComputePercentiles() Percentiles {
	if h.hdr == nil {
		return Percentiles{}
	}
	getValue := func(percentile float64) float64 { return float64(h.hdr.ValueAtPercentile(percentile)) / 1000 }
	return Percentiles{h.hdr.TotalCount(), getValue(50), getValue(99), getValue(99.9), getValue(100)}
}

// MarshalBinary implements encoding.BinaryMarshaler. The library's own encoding
// compresses each histogram separately; this one leaves that to the file.
func (h Histogram) MarshalBinary() ([]byte, error) {
	if h.hdr == nil {
		return nil, nil
	}
	data := []byte{byte(h.hdr.SignificantFigures())}
	for _, count := range h.hdr.Export().Counts {
		data = binary.AppendUvarint(data, uint64(count))
	}
	return data, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (h *Histogram) UnmarshalBinary(data []byte) error {
	if h.hdr = nil; len(data) == 0 {
		return nil
	}
	snapshot := hdrhistogram.Snapshot{
		LowestTrackableValue: 1, HighestTrackableValue: maxLatency.Microseconds(), SignificantFigures: int64(data[0]),
	}
	for data = data[1:]; len(data) > 0; {
		count, size := binary.Uvarint(data)
		if size <= 0 {
			return errors.New("invalid varint in histogram")
		}
		snapshot.Counts, data = append(snapshot.Counts, int64(count)), data[size:]
	}
	if err := snapshot.Validate(); err != nil {
		return err
	}
	h.hdr = hdrhistogram.Import(&snapshot)
	return nil
}
