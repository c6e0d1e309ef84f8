package main

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/cinderholt/meridian/fence"
)

// ledger is the fenced resource. It keeps each book's latest write.
type ledger struct {
	mutex      sync.Mutex
	lastWrites map[string]write
	// gaps has the times from a leader's last write to its successor's first.
	gaps []time.Duration
}

type write struct {
	token      int64
	matcher    string
	acceptedAt time.Time
}

func (l *ledger) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	book := request.FormValue("book")
	token, err := strconv.ParseInt(request.FormValue("token"), 10, 64)
	if err != nil {
		http.Error(response, "token must be an integer", http.StatusBadRequest)
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	last := l.lastWrites[book]
	if err := fence.CompareToken(book, token, last.token); err != nil {
		http.Error(response, err.Error(), http.StatusConflict)
		return
	}
	if last.token != 0 && last.token != token {
		l.gaps = append(l.gaps, time.Since(last.acceptedAt))
	}
	l.lastWrites[book] = write{token, request.FormValue("matcher"), time.Now()}
}

// waitUntilEven waits until matchers write equal numbers of books. It returns the gaps since its last call.
func (l *ledger) waitUntilEven(ctx context.Context, matchers []string) ([]time.Duration, error) {
	counts, expectedCounts := map[string]int{}, map[string]int{}
	for _, matcher := range matchers {
		expectedCounts[matcher] = bookCount / len(matchers)
	}
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		clear(counts)
		l.mutex.Lock()
		for _, last := range l.lastWrites {
			counts[last.matcher]++
		}
		gaps, isEven := l.gaps, maps.Equal(counts, expectedCounts)
		if isEven {
			l.gaps = nil
		}
		l.mutex.Unlock()
		if isEven {
			return gaps, nil
		}
	}
	return nil, fmt.Errorf("the matchers lead %v books, expected %v: %w", counts, expectedCounts, ctx.Err())
}
