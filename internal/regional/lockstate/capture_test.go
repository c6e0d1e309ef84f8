package lockstate

import "testing"

// BenchmarkCaptureOfManyTables times the part of a snapshot that runs on the group's thread. Each table has one holder.
func BenchmarkCaptureOfManyTables(b *testing.B) {
	f, takeover := prepareTakeover(b, 65_536)
	f.apply(takeover)
	f.createPendingTables()
	b.ReportAllocs()
	for b.Loop() {
		f.state.CaptureSnapshot()
	}
}
