package prefixlog

import (
	"maps"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

func TestReadersOfAnySpeedConvergeInBoundedMemory(t *testing.T) {
	type reader struct {
		interval, restartCount int
		cursor                 Cursor
		table                  Table
	}
	random, log, expected := rand.New(rand.NewPCG(1, 2)), New("log"), Table{}
	hasSameToken := func(a, b *meridianv1.LockState) bool { return a.Token == b.Token }
	value := make([]byte, protocol.MaxPrefixUpdateSize/1000)
	readPage := func(r *reader) bool {
		update := &meridianv1.PrefixUpdate{}
		require.NoError(t, update.UnmarshalVT(protocol.Marshal(log.ReadUpdate(r.cursor, 0))))
		require.LessOrEqual(t, update.SizeVT(), protocol.MaxPrefixUpdateSize+2*len(value))
		if update.Restart {
			r.restartCount++
		}
		r.table.ApplyUpdate(update)
		r.cursor = ParseCursor(update.Cursor)
		require.True(t, !update.Complete || maps.EqualFunc(expected, r.table, hasSameToken), "the reader with interval %d has a wrong table", r.interval)
		return update.Complete
	}
	readers := []*reader{{interval: 400, table: Table{}}, {interval: 2000, table: Table{}}, {interval: 30_000, table: Table{}}}
	names := make([]string, 3000)
	for token := 1; token <= 100_000; token++ {
		index := random.IntN(len(names))
		changes := &meridianv1.PrefixUpdate{}
		if names[index] == "" || random.IntN(2) == 0 {
			changes.Locks, names[index] = append(changes.Locks, &meridianv1.LockState{Name: names[index]}), strconv.Itoa(token)
		}
		changes.Locks = append(changes.Locks, &meridianv1.LockState{Name: names[index], Held: true, Token: int64(token), Value: value})
		expected.ApplyUpdate(changes)
		for _, state := range changes.Locks {
			log.PutState(state)
		}
		for _, r := range readers {
			if token%r.interval == 0 {
				readPage(r)
			}
		}
	}
	require.LessOrEqual(t, len(log.entries), 2*(len(names)+minTombstoneCount))
	require.Equal(t, len(names), log.HeldCount())
	for _, r := range readers {
		for pageCount := 0; !readPage(r); pageCount++ {
			require.Less(t, pageCount, 15)
		}
	}
	require.Equal(t, 1, readers[0].restartCount)
	require.Greater(t, readers[2].restartCount, 1)
}

func TestForeignOrMalformedCursorRestarts(t *testing.T) {
	for _, text := range []string{"", "-", "x-0-log", "0-0-other", "99999999999999999999-0-log", "7-0-log", "0-7-log"} {
		require.True(t, New("log").ReadUpdate(ParseCursor(text), 0).Restart, text)
	}
}
