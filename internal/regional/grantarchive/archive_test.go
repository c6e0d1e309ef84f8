package grantarchive

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

const (
	released      = meridianv1.EndCause_END_CAUSE_RELEASED
	notReplicated = meridianv1.GapCause_GAP_CAUSE_NOT_REPLICATED
	// estimateError is what a late end's estimate of its start is off by.
	estimateError = 7
)

var testHistory = grantlog.HistoryID{Namespace: "orders", StartIndex: 5}

func getTime(revision int64) int64 { return 1e15 + revision*1000 }

// model has all grants of a table, whose revision r is at getTime(r).
type model struct {
	grants   []grantlog.Record
	revision int64
	settings *meridianv1.HistorySettings
}

func newModel(random *rand.Rand, eventCount int) *model {
	m := &model{settings: &meridianv1.HistorySettings{RetentionMs: 1e9, StartIndex: testHistory.StartIndex}}
	var held []int
	for range eventCount {
		if m.revision += 1 + random.Int64N(2); len(held) > random.IntN(12) {
			position := max(random.IntN(len(held)), random.IntN(len(held)), random.IntN(len(held)))
			m.grants[held[position]].SetEnd(&grantlog.Record{EndRevision: m.revision, EndedAt: getTime(m.revision), EndCause: released})
			held = slices.Delete(held, position, position+1)
			continue
		}
		for _, number := range random.Perm(20)[:1+random.IntN(9)/7] {
			held = append(held, len(m.grants))
			m.grants = append(m.grants, grantlog.Record{
				Token: m.revision, GrantedAt: getTime(m.revision), HasStart: true, Mode: protocol.Mode(number % 3), Slot: uint16(number % 2),
				Name: fmt.Append(nil, "lock-", number), Identity: []byte("trader"), Label: fmt.Appendf(nil, "%x", random.Uint64()),
			})
		}
	}
	return m
}

// buildWrite returns the block that a replica derives for the range.
func (m *model) buildWrite(after, last int64) grantlog.Write {
	block := &peerpb.GrantBlock{After: after, Last: last, StartedAtUs: getTime(after), EndedAtUs: getTime(last), GapCause: notReplicated}
	var events []event
	for _, grant := range m.grants {
		if start := grant; after < grant.Token && grant.Token <= last {
			start.SetEnd(&grantlog.Record{})
			events = append(events, event{grant.Token, start})
		}
		if end := grant; after < grant.EndRevision && grant.EndRevision <= last {
			if end.HasStart, end.GrantedAt = false, end.GrantedAt+estimateError; grant.Token > after {
				end.Identity, end.Label, end.Mode = nil, nil, 0
			}
			events = append(events, event{grant.EndRevision, end})
		}
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.revision, b.revision) })
	for i := range events {
		block.Records = grantlog.AppendRecord(block.Records, grantlog.GetBase(block), &events[i].record)
	}
	return grantlog.Write{Namespace: testHistory.Namespace, Settings: m.settings, Block: block}
}

func (m *model) buildWrites(random *rand.Rand) (writes []grantlog.Write) {
	for after := int64(0); after < m.revision; {
		last := min(after+1+random.Int64N([]int64{5, 300, 2500}[random.IntN(3)]), m.revision)
		writes, after = append(writes, m.buildWrite(after, last)), last
	}
	return writes
}

func newTestArchive(t testing.TB) *Archive {
	archive := New(filepath.Join(t.TempDir(), "history"))
	archive.isDiskLow = func(string) bool { return false }
	t.Cleanup(func() { require.NoError(t, archive.Close()) })
	return archive
}

func enforceLimits(t testing.TB, archive *Archive, settings *meridianv1.HistorySettings, now int64) grantlog.Maintenance {
	result, err := archive.Maintain(&grantlog.Limits{Time: now, FindSettings: func(grantlog.HistoryID) *meridianv1.HistorySettings { return settings }})
	require.NoError(t, err)
	return result
}

func listRecords(t testing.TB, archive *Archive, lastRevision int64, list *meridianv1.ListQuery) (records []*meridianv1.HistoryRecord) {
	query := &grantlog.Query{History: testHistory, List: list, Cursor: grantlog.Cursor{LastRevision: lastRevision}, GapCause: notReplicated, GapEndedAt: getTime(lastRevision)}
	for {
		page, err := archive.ReadPage(query)
		require.NoError(t, err)
		if records = append(records, page.History...); page.NextPageToken == "" || page.IsCurrent {
			return records
		}
		query.Cursor, err = grantlog.DecodeCursor(page.NextPageToken, testHistory)
		require.NoError(t, err)
	}
}

func (m *model) newRandomQuery(random *rand.Rand) *meridianv1.ListQuery {
	list := &meridianv1.ListQuery{PageSize: []uint32{0, 7, 100}[random.IntN(3)], History: &meridianv1.HistoryQuery{}}
	switch random.IntN(3) {
	case 0:
		list.History.Name = fmt.Sprint("lock-", random.IntN(20))
	case 1:
		list.Prefix = "lock-1"
	}
	if list.PageSize == 7 || random.IntN(2) == 0 {
		list.History.SinceUs = getTime(random.Int64N(m.revision))
		list.History.UntilUs = list.History.SinceUs + random.Int64N(3)*200_000
	}
	return list
}

func matchesName(list *meridianv1.ListQuery, grant *grantlog.Record) bool {
	return strings.HasPrefix(string(grant.Name), list.Prefix) && (list.History.Name == "" || list.History.Name == string(grant.Name))
}

func overlaps(list *meridianv1.ListQuery, startedAt, endedAt int64) bool {
	return startedAt <= cmp.Or(list.History.UntilUs, math.MaxInt64) && cmp.Or(endedAt, math.MaxInt64) >= list.History.SinceUs
}

func (m *model) listExpected(list *meridianv1.ListQuery) (expected []string) {
	var events []event
	for _, grant := range m.grants {
		start := grant
		switch start.SetEnd(&grantlog.Record{}); {
		case !matchesName(list, &grant):
		case !list.History.Follow && overlaps(list, grant.GrantedAt, grant.EndedAt):
			events = append(events, event{grant.Token, grant})
		case list.History.Follow:
			if overlaps(list, grant.GrantedAt, grant.GrantedAt) {
				events = append(events, event{grant.Token, start})
			}
			if grant.EndRevision != 0 && overlaps(list, grant.EndedAt, grant.EndedAt) {
				events = append(events, event{grant.EndRevision, grant})
			}
		}
	}
	slices.SortFunc(events, func(a, b event) int {
		return cmp.Or(cmp.Compare(a.revision, b.revision), cmp.Compare(string(a.record.Name), string(b.record.Name)))
	})
	for i := range events {
		expected = append(expected, string(protocol.Marshal(events[i].record.Describe())))
	}
	return expected
}

// requireComplete requires the exact answers of an archive without gaps.
func (m *model) requireComplete(t *testing.T, random *rand.Rand, archive *Archive) {
	for range 12 {
		list := m.newRandomQuery(random)
		list.History.Follow = random.IntN(3) == 0
		var actual []string
		for _, record := range listRecords(t, archive, m.revision, list) {
			actual = append(actual, string(protocol.Marshal(record)))
		}
		require.Equal(t, m.listExpected(list), actual, "%v", list)
	}
}

func isInGaps(gaps []*meridianv1.HistoryRecord, time int64) bool {
	return slices.ContainsFunc(gaps, func(gap *meridianv1.HistoryRecord) bool { return gap.GrantedAtUs < time && time <= gap.EndedAtUs })
}

// requireSound requires that each listed grant has happened, and that each other one started in a gap.
func (m *model) requireSound(t *testing.T, archive *Archive) (gaps []*meridianv1.HistoryRecord) {
	listed := map[grantID]*meridianv1.HistoryRecord{}
	for _, record := range listRecords(t, archive, m.revision, &meridianv1.ListQuery{PageSize: 400}) {
		if id := (grantID{record.Token, record.Name}); record.Token == 0 {
			gaps = append(gaps, record)
		} else {
			require.Nil(t, listed[id])
			listed[id] = record
		}
	}
	isInGap := func(time int64) bool { return isInGaps(gaps, time) }
	for _, grant := range m.grants {
		id, expected := grantID{grant.Token, string(grant.Name)}, grant.Describe()
		record := listed[id]
		if delete(listed, id); record == nil {
			require.True(t, isInGap(grant.GrantedAt) && (grant.EndRevision == 0 || isInGap(grant.EndedAt)), "%v", expected)
			continue
		}
		if record.IsStartEstimated {
			require.True(t, isInGap(grant.GrantedAt))
			require.Contains(t, []int64{0, estimateError}, record.GrantedAtUs-grant.GrantedAt)
			record.IsStartEstimated, record.GrantedAtUs = false, grant.GrantedAt
		}
		if record.EndCause == meridianv1.EndCause_END_CAUSE_UNKNOWN {
			require.True(t, grant.EndRevision == 0 || isInGap(grant.EndedAt) && grant.EndedAt <= record.EndedAtUs, "%v", expected)
			record.EndCause, record.EndedAtUs = expected.EndCause, expected.EndedAtUs
		}
		require.True(t, expected.EqualVT(record), "expected %v, actual %v", expected, record)
	}
	require.Empty(t, listed)
	return gaps
}

func fetchMissing(t *testing.T, m *model, source, destination *Archive) {
	for {
		missing, err := destination.ListMissing(testHistory, m.revision)
		require.NoError(t, err)
		reply, err := source.AnswerFetch(&peerpb.GrantFetch{Namespace: testHistory.Namespace, StartIndex: testHistory.StartIndex, Ranges: missing})
		require.NoError(t, err)
		if len(reply.Blocks) == 0 {
			return
		}
		write := grantlog.Write{Namespace: testHistory.Namespace, Settings: m.settings, Block: reply.Blocks[len(reply.Blocks)/2], IsFetched: true}
		require.NoError(t, destination.Write([]grantlog.Write{write}, getTime(0)))
	}
}

func TestRandomBlocksGiveTheModelsAnswers(t *testing.T) {
	for seed := range uint64(25) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			m, complete, partial := newModel(random, 5000), newTestArchive(t), newTestArchive(t)
			require.NoError(t, complete.Write(m.buildWrites(random), getTime(0)))
			m.requireComplete(t, random, complete)

			// Another replica has other block boundaries, derives some ranges twice, and misses others.
			writes := append(m.buildWrites(random), m.buildWrites(random)...)
			random.Shuffle(len(writes), func(i, j int) { writes[i], writes[j] = writes[j], writes[i] })
			require.NoError(t, partial.Write(writes[:len(writes)/3], getTime(0)))
			m.requireSound(t, partial)
			fetchMissing(t, m, complete, partial)
			m.requireComplete(t, random, partial)

			horizon := getTime(random.Int64N(m.revision))
			enforceLimits(t, partial, m.settings, horizon+int64(m.settings.RetentionMs)*1000)
			for _, gap := range m.requireSound(t, partial) {
				require.Equal(t, meridianv1.GapCause_GAP_CAUSE_RETENTION, gap.GapCause)
				require.Less(t, gap.EndedAtUs, horizon)
			}
			enforceLimits(t, partial, m.settings, math.MaxInt64/2)
			for _, record := range listRecords(t, partial, m.revision, &meridianv1.ListQuery{}) {
				require.NotEqual(t, released, record.EndCause, "only the grants that are held outlast the retention")
			}
		})
	}
}

func TestLargeSegmentIsListedInPages(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 3))
	m, archive := newModel(random, 20_000), newTestArchive(t)
	require.NoError(t, archive.Write([]grantlog.Write{m.buildWrite(0, m.revision-9000), m.buildWrite(m.revision-9000, m.revision)}, getTime(0)))
	for range 3 {
		m.requireComplete(t, random, archive)
	}
}

func TestSizeLimitBoundsTheFile(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	m, archive := newModel(random, 300_000), newTestArchive(t)
	m.settings.MaxSize = protocol.MinHistorySize
	for after := int64(0); after < m.revision; after += 10_000 {
		require.NoError(t, archive.Write([]grantlog.Write{m.buildWrite(after, min(after+10_000, m.revision))}, getTime(0)))
		enforceLimits(t, archive, m.settings, getTime(0))
	}
	gaps := m.requireSound(t, archive)
	require.Len(t, gaps, 1)
	require.Equal(t, meridianv1.GapCause_GAP_CAUSE_SIZE_LIMIT, gaps[0].GapCause)
	info, err := os.Stat(archive.path)
	require.NoError(t, err)
	require.Less(t, info.Size(), int64(2*protocol.MinHistorySize))
}

func TestLowDiskStopsGrowth(t *testing.T) {
	h, random := newTestArchive(t), rand.New(rand.NewPCG(1, 1))
	h.isDiskLow = func(string) bool { return true }
	m := newModel(random, 0)
	for m.revision < 300 {
		m.revision++
		label := make([]byte, 64<<10)
		for i := range label {
			label[i] = byte(random.Uint32())
		}
		m.grants = []grantlog.Record{{Token: m.revision, EndRevision: m.revision, EndCause: released, Name: []byte("a"), Label: label, HasStart: true}}
		require.NoError(t, h.Write([]grantlog.Write{m.buildWrite(m.revision-1, m.revision)}, getTime(0)))
	}
	require.Equal(t, meridianv1.GapCause_GAP_CAUSE_SIZE_LIMIT, listRecords(t, h, 1, &meridianv1.ListQuery{})[0].GapCause)
}

func TestNoFileWithoutAHistory(t *testing.T) {
	archive := newTestArchive(t)
	require.NoError(t, archive.Write(nil, getTime(0)))
	reply, err := archive.AnswerFetch(&peerpb.GrantFetch{IsProbe: true, Ranges: []*peerpb.RevisionRange{{Last: 9}}})
	require.NoError(t, err)
	require.Nil(t, reply)
	require.NoFileExists(t, archive.path)
}

// buildBusyWrite returns the given second of 90,000 grants per second, over 100,000 locks.
func buildBusyWrite(random *rand.Rand, second int64, labels [][]byte) grantlog.Write {
	const grantCount, heldCount = 90_000, 500
	block := &peerpb.GrantBlock{After: second * 2 * grantCount, Last: (second + 1) * 2 * grantCount, StartedAtUs: second * 1e6, EndedAtUs: (second + 1) * 1e6}
	getName := func(token int64) []byte {
		return fmt.Append(nil, "account/", uint64(token)*0x9E3779B97F4A7C15>>32%100_000)
	}
	for token := block.After + 1; token < block.Last; token += 2 {
		now := block.StartedAtUs + (token-block.After)/100*555
		record := grantlog.Record{Token: token, GrantedAt: now, Name: getName(token), Identity: []byte("matching-engine"), Label: labels[random.IntN(len(labels))], HasStart: true}
		block.Records = grantlog.AppendRecord(block.Records, grantlog.GetBase(block), &record)
		if ended := token - 2*heldCount; ended > 0 {
			record = grantlog.Record{Token: ended, GrantedAt: now, EndRevision: token + 1, EndedAt: now, EndCause: released, Name: getName(ended)}
			block.Records = grantlog.AppendRecord(block.Records, grantlog.GetBase(block), &record)
		}
	}
	return grantlog.Write{Namespace: testHistory.Namespace, Settings: &meridianv1.HistorySettings{RetentionMs: 1e9, MaxSize: 1 << 40, StartIndex: testHistory.StartIndex}, Block: block}
}

// BenchmarkBusySecond stores one second of the peak in each iteration, and then reads one lock. -benchtime 3600x makes that an hour.
func BenchmarkBusySecond(b *testing.B) {
	random, archive := rand.New(rand.NewPCG(1, 1)), newTestArchive(b)
	var labels [][]byte
	for number := range 1000 {
		labels = append(labels, fmt.Append(nil, "host-", number))
	}
	var second int64
	for ; b.Loop(); second++ {
		b.StopTimer()
		write := buildBusyWrite(random, second, labels)
		b.StartTimer()
		require.NoError(b, archive.Write([]grantlog.Write{write}, 0))
	}
	startedAt := time.Now()
	records := listRecords(b, archive, second*180_000, &meridianv1.ListQuery{History: &meridianv1.HistoryQuery{Name: "account/4711"}})
	b.ReportMetric(float64(time.Since(startedAt).Milliseconds()), "read-ms")
	b.ReportMetric(float64(len(records)), "read-grants")
	startedAt = time.Now()
	records = listRecords(b, archive, 180_000, &meridianv1.ListQuery{})
	b.ReportMetric(float64(len(records))/time.Since(startedAt).Seconds(), "scanned-grants/s")
	info, err := os.Stat(archive.path)
	require.NoError(b, err)
	b.ReportMetric(float64(info.Size())/float64(second*90_000), "bytes/grant")
}
