package history

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const runDuration = Time(10 * time.Second)

// skewedRecorder has a clock that reads offset + rate * reference time.
type skewedRecorder struct {
	offset time.Duration
	rate   float64
}

func (r skewedRecorder) toLocalTime(reference Time) Time {
	return Time(float64(reference) * r.rate).Add(r.offset)
}

// writeFile converts list from reference time, and adds probes whose two
// directions take up to 1 ms and 5 ms.
func (r skewedRecorder) writeFile(t *testing.T, random *rand.Rand, referenceID string, list records) string {
	for sentAt := Time(0); sentAt < runDuration; sentAt = sentAt.Add(100 * time.Millisecond) {
		readAt := sentAt + Time(random.Int64N(1e6))
		list = append(list, &Record{Kind: ClockProbe, Name: referenceID, Call: sentAt, ReferenceTime: readAt, Return: readAt + Time(random.Int64N(5e6))})
	}
	return writeHistoryFile(t, editRecords(list, func(record *Record) {
		record.Call, record.Return = r.toLocalTime(record.Call), r.toLocalTime(record.Return)
		if record.Deadline != 0 {
			record.Deadline = record.Return
		}
	}))
}

func TestMeasuredToleranceCoversTheClockError(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		instant := Time(random.Int64N(int64(2 * runDuration)))
		var paths []string
		for range 3 {
			recorder := skewedRecorder{time.Duration(random.Int64N(int64(time.Hour))), 1 + maxRateDifference*(1.8*random.Float64()-0.9)}
			paths = append(paths, recorder.writeFile(t, random, "reference", newRecord(Fault, OK, 0, instant, instant)))
		}
		merged, tolerance, err := MergeFiles(paths...)
		require.NoError(t, err)
		var readings []Time
		for _, record := range merged {
			if record.Kind == Fault {
				readings = append(readings, record.Call)
			}
		}
		require.LessOrEqual(t, slices.Max(readings).Sub(slices.Min(readings)), tolerance)
	}
}

func TestClockOffsetNeitherHidesNorCausesAnOverlap(t *testing.T) {
	const second, millisecond = Time(time.Second), Time(time.Millisecond)
	for _, offset := range []time.Duration{-time.Minute, time.Minute} {
		for secondStart, isOverlap := range map[Time]bool{2*second + 2: false, 2*second - 20*millisecond: true} {
			random := rand.New(rand.NewPCG(1, 2))
			merged, tolerance, err := MergeFiles(
				skewedRecorder{time.Hour, 1}.writeFile(t, random, "reference", newReleasedGrant(1, second, 2*second)),
				skewedRecorder{time.Hour + offset, 1}.writeFile(t, random, "reference", newReleasedGrant(2, secondStart, 3*second)))
			require.NoError(t, err)
			require.Equal(t, isOverlap, len(listViolatedRules(Options{ClockTolerance: tolerance}, merged)) > 0)
		}
	}
}

func TestFilesWithoutACommonClockAreRejected(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for expected, path := range map[string]string{
		"no clock probe":    writeHistoryFile(t, newGet(1, 0, 15)),
		"one clock process": skewedRecorder{0, 1}.writeFile(t, random, "restarted", nil),
		"rate differs":      skewedRecorder{0, 1.01}.writeFile(t, random, "reference", nil),
	} {
		_, _, err := MergeFiles(skewedRecorder{0, 1}.writeFile(t, random, "reference", nil), path)
		require.ErrorContains(t, err, expected)
	}
}
