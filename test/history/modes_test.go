package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/test/exclusion"
)

var sharedMode = exclusion.Mode{Shared: true}

func newPermitMode(slot int) exclusion.Mode { return exclusion.Mode{Permits: 2, Slot: slot} }

func setMode(list records, mode exclusion.Mode) records {
	list[0].Mode = mode
	return list
}

func newHoldersRead(start Time, holders ...Holder) records {
	return newRead(Get, start, start+1, State{Lock: lockA, Token: holders[0].Token, Holders: holders, HolderCount: len(holders)})
}

func newLostReader(token int64) records { return setMode(newGrant(token, 10, 20, 20), sharedMode) }

func TestCheckCoversEveryMode(t *testing.T) {
	newReader := func(token int64, start, end Time) records {
		return setMode(newReleasedGrant(token, start, end), sharedMode)
	}
	newPermit := func(token int64, slot int) records {
		return setMode(newReleasedGrant(token, 10, 40), newPermitMode(slot))
	}
	slowReader := newReader(1, 50, 60)
	slowReader[0].Call = 10
	first, second := Holder{1, sharedMode}, Holder{2, sharedMode}
	for name, test := range map[string]struct {
		expected Rule
		parts    []records
	}{
		"readers overlap":             {"", []records{newReader(2, 10, 40), newReader(1, 10, 30), newHoldersRead(20, first, second), newReleasedGrant(3, 50, 60), newGet(3, 0, 55)}},
		"permits overlap":             {"", []records{newPermit(1, 1), newPermit(2, 0), setMode(newAttempt(Locked, 3, 20), newPermitMode(0))}},
		"reader behind a writer":      {"", []records{newReader(1, 10, 40), newAttempt(Unknown, 2, 15), setMode(newAttempt(Locked, 3, 20), sharedMode)}},
		"reader that nobody saw":      {"", []records{setMode(newAttempt(Unknown, 1, 10), sharedMode), newHoldersRead(20, first)}},
		"writer during a reader":      {RuleMutualExclusion, []records{newReader(1, 10, 90), newReader(2, 20, 30), newReleasedGrant(3, 50, 60)}},
		"reader during a writer":      {RuleMutualExclusion, []records{newReleasedGrant(1, 10, 40), newReader(2, 20, 30)}},
		"two permits in one slot":     {RuleMutualExclusion, []records{newPermit(1, 1), newPermit(2, 0), newPermit(3, 1)}},
		"slot beyond the limit":       {RuleMutualExclusion, []records{newPermit(1, 0), newPermit(2, 1), newPermit(3, 2)}},
		"writer with a low token":     {RuleTokenOrder, []records{newReader(2, 10, 20), newReleasedGrant(1, 50, 60)}},
		"writer before a deadline":    {RuleHandover, []records{setMode(newGrant(1, 10, 20, 90), sharedMode), newReader(2, 20, 30), newReleasedGrant(3, 50, 60)}},
		"omitted reader":              {RuleVisibility, []records{newReader(1, 10, 40), newReader(2, 10, 40), newHoldersRead(20, first)}},
		"rejected valid token":        {RuleVisibility, []records{newReader(1, 10, 40), newRecord(Validate, NotHeld, 1, 20, 21)}},
		"released reader":             {RuleLinearizability, []records{newReader(1, 10, 20), newHoldersRead(30, first)}},
		"superseded reader":           {RuleLinearizability, []records{setMode(newGrant(1, 10, 20, 20), sharedMode), newReleasedGrant(2, 30, 40), newHoldersRead(50, first)}},
		"reader that returns":         {RuleLinearizability, []records{newLostReader(1), newGet(0, 0, 30), newHoldersRead(40, first)}},
		"unseen reader returns":       {RuleLinearizability, []records{setMode(newAttempt(Unknown, 1, 10), sharedMode), newHoldersRead(20, first), newGet(0, 0, 30), newHoldersRead(40, first)}},
		"unseen reader and writer":    {RuleLinearizability, []records{setMode(newAttempt(Unknown, 1, 10), sharedMode), newReleasedGrant(2, 20, 30), newHoldersRead(40, Holder{3, sharedMode}), newHoldersRead(50, first)}},
		"read misses an earlier read": {RuleLinearizability, []records{slowReader, newHoldersRead(20, first), newGet(0, 0, 30)}},
		"valid after a free read":     {RuleLinearizability, []records{newLostReader(1), newGet(0, 0, 30), newRecord(Validate, OK, 1, 40, 41)}},
		"holders out of order":        {RuleLinearizability, []records{newReader(1, 10, 40), newReader(2, 10, 40), newHoldersRead(20, second, first)}},
		"unknown reader":              {RuleUnexplainedGrant, []records{newReader(1, 10, 40), newHoldersRead(20, first, second)}},
		"reader shown as a writer":    {RuleUnexplainedGrant, []records{newReader(1, 10, 40), newGet(1, 0, 20)}},
		"writer in a holder list":     {RuleUnexplainedGrant, []records{newReleasedGrant(1, 10, 40), editRecords(newHoldersRead(20, Holder{Token: 1}), func(r *Record) { r.Kind = Watch })}},
		"reader among readers":        {RuleRejection, []records{newReader(1, 10, 40), setMode(newAttempt(Locked, 2, 20), sharedMode)}},
		"free permit":                 {RuleRejection, []records{newPermit(1, 0), setMode(newAttempt(Locked, 2, 20), newPermitMode(0))}},
	} {
		t.Run(name, func(t *testing.T) {
			if violated := listViolatedRules(Options{}, test.parts...); test.expected == "" {
				require.Empty(t, violated)
			} else {
				require.Contains(t, violated, test.expected)
			}
		})
	}
}

func TestCheckLinearizesManyLostReaders(t *testing.T) {
	var parts []records
	var holders []Holder
	for token := int64(1); token <= 40; token++ {
		parts, holders = append(parts, newLostReader(token)), append(holders, Holder{token, sharedMode})
	}
	for index := range holders {
		parts = append(parts, newHoldersRead(Time(100+10*index), holders[:len(holders)-index]...))
	}
	require.Empty(t, listViolatedRules(Options{}, parts...))
}

func TestLateWatchOfSeveralHoldersMustBeMarkedStale(t *testing.T) {
	const maxDelay = Time(maxWatchDelay)
	first, second := Holder{1, newPermitMode(0)}, Holder{2, newPermitMode(1)}
	for name, test := range map[string]struct {
		shown []Holder
		// grants replaces the shown state by time 201, while the first permit stays held.
		grants records
	}{
		"released":  {[]Holder{first, second}, setMode(newReleasedGrant(2, 10, 200), second.Mode)},
		"regranted": {[]Holder{first, second}, append(setMode(newGrant(2, 10, 20, 100), second.Mode), setMode(newGrant(3, 200, 210, 300), second.Mode)...)},
		"acquired":  {[]Holder{first}, setMode(newReleasedGrant(2, 200, 3*maxDelay), second.Mode)},
	} {
		t.Run(name, func(t *testing.T) {
			checkWatch := func(currentUntil Time) []Rule {
				watch := editRecords(newHoldersRead(15, test.shown...), func(r *Record) {
					r.Kind, r.Return, r.States[0].CurrentUntil = Watch, 2*maxDelay, currentUntil
				})
				return listViolatedRules(Options{}, setMode(newReleasedGrant(1, 10, 3*maxDelay), first.Mode), test.grants, watch)
			}
			require.Empty(t, checkWatch(201+maxDelay))
			require.Equal(t, []Rule{RuleStaleness}, checkWatch(202+maxDelay))
		})
	}
}
