package lockstate

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

// A waiter in the owner's region takes an offer within a few milliseconds. So that the observers of an election see
// such a handover as one change, watches get the release before an offer only after maxVacancyDelay. Reads see it at
// once.
const maxVacancyDelay = 40 * time.Millisecond

// delayVacancy reports whether the change of the lock name is left to publishDueVacancies.
func (t *Table) delayVacancy(name string, now clock.Instant) bool {
	if index := t.FindLock(name); index == 0 || t.current == nil || t.current.records.FindOffer(index) == 0 {
		delete(t.watchers.vacancies, name)
		return false
	}
	t.watchers.addPrefixChange(name, false) // A prefix's table has every change up to its revision.
	t.watchers.vacancies[name] = cmp.Or(t.watchers.vacancies[name], now.Add(maxVacancyDelay))
	t.scheduleScan(t.watchers.vacancies[name])
	return true
}

// publishDueVacancies schedules a scan for the others.
func (t *Table) publishDueVacancies(context *Context) {
	if t.watchers == nil || len(t.watchers.vacancies) == 0 {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(t.watchers.vacancies)) {
		if dueTime := t.watchers.vacancies[name]; context.Now < dueTime {
			t.scheduleScan(dueTime)
			continue
		}
		delete(t.watchers.vacancies, name)
		t.watchers.addPrefixChange(name, true)
		for _, subscription := range t.watchers.subscriptions[name] {
			subscription.feed.log.addChange(name)
			t.pushChanges(context, subscription.feed, nil)
		}
	}
	t.pushPrefixChanges(context)
}
