package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

const (
	// ContentionCapability is what LIST_KIND_CONTENTION needs.
	ContentionCapability = "contention"
	// DefaultSamplingWindow is the default of ContentionQuery.window_ms.
	DefaultSamplingWindow = 5 * time.Second
	// MaxSamplingWindow is its limit.
	MaxSamplingWindow = 2 * time.Minute
	// RankedLockCount is the number of locks that a ContentionReport has for each ranking.
	RankedLockCount = 20
)

// LockRanking is a comparison function that sorts the highest-ranked lock first.
type LockRanking func(a, b *meridianv1.LockContention) int

// CompareByQueue ranks by the present queue, then by the time waited in the interval, then by rejections.
func CompareByQueue(a, b *meridianv1.LockContention) int {
	if order := cmp.Or(cmp.Compare(b.WaiterCount, a.WaiterCount), cmp.Compare(b.TotalWaitUs, a.TotalWaitUs), cmp.Compare(b.RejectionCount, a.RejectionCount)); order != 0 {
		return order
	}
	return CompareByRate(a, b)
}

// CompareByRate ranks by grants plus rejections.
func CompareByRate(a, b *meridianv1.LockContention) int {
	return cmp.Or(cmp.Compare(b.GrantCount+b.RejectionCount, a.GrantCount+a.RejectionCount), cmp.Compare(a.Name, b.Name))
}

// CompareByWait ranks by the longest wait.
func CompareByWait(a, b *meridianv1.LockContention) int {
	return cmp.Or(cmp.Compare(b.MaxWaitUs, a.MaxWaitUs), cmp.Compare(a.Name, b.Name))
}

// CompareByHold ranks by the longest grant.
func CompareByHold(a, b *meridianv1.LockContention) int {
	return cmp.Or(cmp.Compare(b.MaxHoldUs, a.MaxHoldUs), cmp.Compare(a.Name, b.Name))
}

// SelectTopLocks returns the first count of locks in the order of ranking. It does not change locks.
func SelectTopLocks(locks []*meridianv1.LockContention, ranking LockRanking, count int) (top []*meridianv1.LockContention) {
	for _, lock := range locks {
		if len(top) < count || ranking(lock, top[count-1]) < 0 {
			index, _ := slices.BinarySearchFunc(top, lock, ranking)
			top = slices.Insert(top[:min(len(top), count-1)], index, lock)
		}
	}
	return top
}

func validateContentionQuery(list *meridianv1.ListQuery) error {
	switch query, isContention := list.Contention, list.Kind == meridianv1.ListKind_LIST_KIND_CONTENTION; {
	case query != nil && !isContention:
		return fmt.Errorf("list.contention must not be set with list.kind %s", list.Kind)
	case isContention && list.Prefix != "":
		return errors.New("list.prefix must not be set with list.kind LIST_KIND_CONTENTION")
	case int64(query.GetWindowMs()) > MaxSamplingWindow.Milliseconds():
		return fmt.Errorf("list.contention.window_ms (%d) must not exceed %d", query.GetWindowMs(), MaxSamplingWindow.Milliseconds())
	default:
		return validateText("list.contention.cursor", query.GetCursor(), maxPageTokenLength)
	}
}
