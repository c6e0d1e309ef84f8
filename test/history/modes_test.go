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

func TestCheckCoversEveryMode(t *testing.T) {
	newReader := func(token int64, start, end Time) records {
		return setMode(newReleasedGrant(token, start, end), sharedMode)
	}
	newPermit := func(token int64, slot int) records {
		return setMode(newReleasedGrant(token, 10, 40), newPermitMode(slot))
	}
	first, second := Holder{1, sharedMode}, Holder{2, sharedMode}
	for name, test := range map[string]struct {
		expected Rule
		parts    []records
	}{
		"readers overlap":          {"", []records{newReader(2, 10, 40), newReader(1, 10, 30), newHoldersRead(20, first, second), newReleasedGrant(3, 50, 60), newGet(3, 0, 55)}},
		"permits overlap":          {"", []records{newPermit(1, 1), newPermit(2, 0), setMode(newAttempt(Locked, 3, 20), newPermitMode(0))}},
		"reader behind a writer":   {"", []records{newReader(1, 10, 40), newAttempt(Unknown, 2, 15), setMode(newAttempt(Locked, 3, 20), sharedMode)}},
		"reader that nobody saw":   {"", []records{setMode(newAttempt(Unknown, 1, 10), sharedMode), newHoldersRead(20, first)}},
		"writer during a reader":   {RuleMutualExclusion, []records{newReader(1, 10, 90), newReader(2, 20, 30), newReleasedGrant(3, 50, 60)}},
		"reader during a writer":   {RuleMutualExclusion, []records{newReleasedGrant(1, 10, 40), newReader(2, 20, 30)}},
		"two permits in one slot":  {RuleMutualExclusion, []records{newPermit(1, 1), newPermit(2, 0), newPermit(3, 1)}},
		"slot beyond the limit":    {RuleMutualExclusion, []records{newPermit(1, 0), newPermit(2, 1), newPermit(3, 2)}},
		"writer with a low token":  {RuleTokenOrder, []records{newReader(2, 10, 20), newReleasedGrant(1, 50, 60)}},
		"writer before a deadline": {RuleHandover, []records{setMode(newGrant(1, 10, 20, 90), sharedMode), newReader(2, 20, 30), newReleasedGrant(3, 50, 60)}},
		"omitted reader":           {RuleVisibility, []records{newReader(1, 10, 40), newReader(2, 10, 40), newHoldersRead(20, first)}},
		"rejected valid token":     {RuleVisibility, []records{newReader(1, 10, 40), newRecord(Validate, NotHeld, 1, 20, 21)}},
		"released reader":          {RuleLinearizability, []records{newReader(1, 10, 20), newHoldersRead(30, first)}},
		"superseded reader":        {RuleLinearizability, []records{setMode(newGrant(1, 10, 20, 20), sharedMode), newReleasedGrant(2, 30, 40), newHoldersRead(50, first)}},
		"unknown reader":           {RuleUnexplainedGrant, []records{newReader(1, 10, 40), newHoldersRead(20, first, second)}},
		"reader shown as a writer": {RuleUnexplainedGrant, []records{newReader(1, 10, 40), newGet(1, 0, 20)}},
		"reader among readers":     {RuleRejection, []records{newReader(1, 10, 40), setMode(newAttempt(Locked, 2, 20), sharedMode)}},
		"free permit":              {RuleRejection, []records{newPermit(1, 0), setMode(newAttempt(Locked, 2, 20), newPermitMode(0))}},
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
