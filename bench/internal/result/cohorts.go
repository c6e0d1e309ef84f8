package result

import "time"

// CohortMeasurements holds the measurements of package cohort, by name. The zero
// value is empty.
type CohortMeasurements struct {
	Latencies map[string]*Histogram
	Counts    map[string]int64
}

func (m *CohortMeasurements) getHistogram(name string) *Histogram {
	if m.Latencies == nil {
		m.Latencies = map[string]*Histogram{}
	}
	if m.Latencies[name] == nil {
		m.Latencies[name] = new(Histogram)
	}
	return m.Latencies[name]
}

// RecordLatency adds latency to the histogram called name.
func (m *CohortMeasurements) RecordLatency(name string, latency time.Duration) {
	m.getHistogram(name).Record(latency)
}

// AddCount adds count to the counter called name.
func (m *CohortMeasurements) AddCount(name string, count int64) {
	if m.Counts == nil {
		m.Counts = map[string]int64{}
	}
	m.Counts[name] += count
}

// Merge adds other to m.
func (m *CohortMeasurements) Merge(other CohortMeasurements) {
	for name, histogram := range other.Latencies {
		m.getHistogram(name).Merge(*histogram)
	}
	for name, count := range other.Counts {
		m.AddCount(name, count)
	}
}

func (m *CohortMeasurements) computePercentiles() map[string]Percentiles {
	percentiles := map[string]Percentiles{}
	for name, histogram := range m.Latencies {
		percentiles[name] = histogram.ComputePercentiles()
	}
	return percentiles
}
