package history

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	lockA, lockB = "n/a", "n/b"
	testTTL      = 100
	nextEpoch    = 1 << protocol.SequenceBits
)

type records = []*Record

func formatTestValue(token int64, version int) string {
	return FormatValue(fmt.Sprint("id", token), version)
}

func newRecord(kind Kind, outcome Outcome, token int64, start, end Time) records {
	return records{{Kind: kind, Outcome: outcome, Token: token, Call: start, Return: end, Locks: []string{lockA}, TTL: testTTL}}
}

func editRecords(list records, edit func(*Record)) records {
	for _, record := range list {
		edit(record)
	}
	return list
}

func setLocks(list records, paths ...string) records {
	return editRecords(list, func(r *Record) { r.Locks = paths })
}

// newAttempt returns a failed acquisition whose value is that of token.
func newAttempt(outcome Outcome, token int64, start Time) records {
	return editRecords(newRecord(Acquire, outcome, 0, start, start+1), func(r *Record) { r.Value = formatTestValue(token, 0) })
}

// newGrant returns a grant that its holder saw as valid from start+1 to end.
func newGrant(token int64, start, end, deadline Time) records {
	return slices.Concat(
		editRecords(newAttempt(OK, token, start), func(r *Record) { r.Token = token }),
		editRecords(newRecord(Hold, OK, token, start+1, end), func(r *Record) { r.Deadline = deadline }),
	)
}

func newReleasedGrant(token int64, start, end Time) records {
	return slices.Concat(newGrant(token, start, end, end+testTTL), newRecord(Release, OK, token, end, end+1))
}

func newState(token int64, version int) State {
	if token == 0 {
		return State{Lock: lockA}
	}
	return State{Lock: lockA, Token: token, Value: formatTestValue(token, version)}
}

func newRead(kind Kind, start, end Time, states ...State) records {
	for index := range states {
		states[index].ReceivedAt = end
	}
	return editRecords(newRecord(kind, OK, 0, start, end), func(r *Record) { r.States, r.Prefix = states, "n/" })
}

func newGet(token int64, version int, start Time) records {
	return newRead(Get, start, start+1, newState(token, version))
}

func newProclamation(outcome Outcome, version int, start Time) records {
	return editRecords(newRecord(Proclaim, outcome, 1, start, start+1), func(r *Record) { r.Value = formatTestValue(1, version) })
}

func newLedgerWrite(outcome Outcome, token, balance int64) records {
	return editRecords(newRecord(LedgerWrite, outcome, token, 15, 16), func(r *Record) { r.Balance = balance })
}

func listViolatedRules(options Options, parts ...records) (rules []Rule) {
	for _, violation := range Check(slices.Concat(parts...), options).Violations {
		rules = append(rules, violation.Rule)
	}
	return rules
}

func TestPagedListingIsExactOnlyForUnchangedGrants(t *testing.T) {
	paged, laterState := Options{HasPagedListings: true}, newState(2, 0)
	laterState.Revision = 2
	grants := slices.Concat(newReleasedGrant(1, 10, 20), newReleasedGrant(2, 30, 60))
	regranted := newRead(List, 15, 40, newState(1, 0), laterState)
	require.Contains(t, listViolatedRules(Options{}, grants, regranted), RuleListing)
	require.Empty(t, listViolatedRules(paged, grants, regranted))
	require.Contains(t, listViolatedRules(paged, grants, newRead(List, 35, 40, newState(2, 0), laterState)), RuleListing)

	pair := setLocks(newReleasedGrant(1, 10, 60), lockA, lockB)
	require.Empty(t, listViolatedRules(paged, pair, newRead(List, 5, 40, newState(1, 0))))
	require.Contains(t, listViolatedRules(paged, pair, newRead(List, 20, 40, newState(1, 0))), RuleAtomicity)
}

func TestCheckAcceptsLegalHistories(t *testing.T) {
	multiLockWaiter := setLocks(newReleasedGrant(1, 30, 40), lockA, lockB)
	multiLockWaiter[0].Call, multiLockWaiter[0].Wait = 10, true
	abandonedWaiter := setLocks(newAttempt(Unknown, 1, 10), lockA, lockB)
	abandonedWaiter[0].Wait = true
	restarted := newReleasedGrant(2, 200, 210)
	restarted[0].Call, restarted[0].MayHaveRestarted = 10, true
	for name, parts := range map[string][]records{
		"holders in turn":                 {newReleasedGrant(1, 10, 20), newGet(1, 0, 15), newGet(0, 0, 25), newReleasedGrant(2, 30, 40)},
		"regrant after the deadline":      {newGrant(1, 10, 20, 110), newReleasedGrant(nextEpoch, 110, 120)},
		"grant outlasts its deadline":     {newGrant(1, 10, 20, 110), newGet(1, 0, 500)},
		"unknown release applied late":    {newGrant(1, 10, 20, 110), newRecord(Release, Unknown, 1, 20, 21), newGet(1, 0, 30), newGet(0, 0, 40)},
		"abandoned acquisition":           {newAttempt(Unknown, 2, 5), newReleasedGrant(1, 10, 20), newGet(2, 0, 30), newGet(0, 0, 40)},
		"restarted acquisition":           {restarted, newRead(Get, 20, 21, State{Lock: lockA, Token: 1, Value: formatTestValue(2, 0)})},
		"rejection while held":            {newReleasedGrant(1, 10, 20), newAttempt(Locked, 2, 15)},
		"rejection by an unseen grant":    {newAttempt(Unknown, 1, 10), newAttempt(Locked, 2, 20)},
		"rejections by one unseen grant":  {newAttempt(Unknown, 1, 10), newGet(0, 0, 15), newAttempt(Locked, 2, 20), newAttempt(Locked, 3, 30)},
		"rejections by two unseen grants": {newAttempt(Unknown, 1, 5), newAttempt(Unknown, 2, 10), newAttempt(Locked, 3, 20), newGet(0, 0, 25), newAttempt(Locked, 4, 30)},
		"rejections by one reservation":   {abandonedWaiter, newAttempt(Locked, 2, 20), newGet(0, 0, 25), newAttempt(Locked, 3, 30)},
		"rejection by a multi-lock wait":  {multiLockWaiter, newAttempt(Locked, 2, 20)},
		"unknown proclamations":           {newReleasedGrant(1, 10, 90), newProclamation(Unknown, 1, 20), newProclamation(Unknown, 2, 30), newGet(1, 0, 40), newGet(1, 2, 50)},
		"watch skips states":              {newReleasedGrant(1, 10, 20), newReleasedGrant(2, 30, 40), newRead(Watch, 0, 90, newState(1, 0), newState(2, 0), newState(0, 0))},
		"fenced late write":               {newLedgerWrite(OK, 2, 1), newLedgerWrite(Rejected, 1, 1), newLedgerWrite(OK, 2, 2)},
	} {
		t.Run(name, func(t *testing.T) { require.Empty(t, listViolatedRules(Options{}, parts...)) })
	}
}

func TestCheckRejectsIllegalHistories(t *testing.T) {
	first, second, lost := newReleasedGrant(1, 10, 50), newReleasedGrant(2, 60, 70), newGrant(1, 10, 20, 110)
	validation := editRecords(newRecord(Validate, OK, 1, 60, 61), func(r *Record) { r.Deadline = 150 })
	for expected, histories := range map[Rule]map[string][]records{
		RuleLinearizability: {
			"stale read after a release":         {first, newGet(1, 0, 55)},
			"rejection of a free lock":           {first, newAttempt(Locked, 2, 55)},
			"rejection before an abandoned call": {newAttempt(Locked, 1, 10), newAttempt(Unknown, 2, 20)},
			"rejection after an abandoned grant": {newAttempt(Unknown, 1, 5), newGet(1, 0, 10), newGet(0, 0, 15), newAttempt(Locked, 2, 20)},
			"released token validates":           {first, validation},
			"valid token does not validate":      {first, newRecord(Validate, NotHeld, 1, 20, 21)},
			"lost proclamation":                  {first, newProclamation(OK, 1, 20), newGet(1, 0, 30)},
			"value that nobody proclaimed":       {first, newGet(1, 1, 30)},
			"proclamations reordered":            {first, newProclamation(Unknown, 1, 20), newProclamation(OK, 2, 30), newGet(1, 1, 40)},
			"expired grant reappears":            {lost, newGet(0, 0, 120), newGet(1, 0, 130)},
			"unseen grant with a lower token":    {newAttempt(Unknown, 1, 5), second, newGet(1, 0, 80)},
			"stale first state of a watch":       {first, newRead(Watch, 55, 90, newState(1, 0))},
		},
		RuleUnexplainedGrant: {
			"no acquisition":            {newGet(1, 0, 10)},
			"rejected acquisition":      {newAttempt(Locked, 1, 5), newGet(1, 0, 10)},
			"read before the call":      {newGet(1, 0, 10), newAttempt(Unknown, 1, 20)},
			"acquisition applied twice": {first, newRead(Get, 55, 56, State{Lock: lockA, Token: 2, Value: formatTestValue(1, 0)})},
		},
		RuleRejection: {
			"unseen grant spans a vacancy":     {newAttempt(Unknown, 1, 10), newAttempt(Locked, 2, 20), newGet(0, 0, 25), newAttempt(Locked, 3, 30)},
			"unseen grant spans another grant": {newAttempt(Unknown, 1, 10), newAttempt(Locked, 3, 20), second, newAttempt(Locked, 4, 80)},
		},
		RuleMutualExclusion: {"overlapping holders": {first, newReleasedGrant(2, 30, 70)}},
		RuleTokenOrder: {
			"token decreases": {second, newReleasedGrant(1, 80, 90)},
			"token repeats":   {first, newReleasedGrant(1, 80, 90)},
		},
		RuleHandover: {
			"takeover before the deadline":        {lost, newReleasedGrant(nextEpoch, 100, 120)},
			"regrant before a validated deadline": {lost, validation, newReleasedGrant(2, 120, 130)},
			"old owner grants another lock":       {setLocks(newReleasedGrant(nextEpoch, 10, 20), lockB), second},
			"old owner repeats a token":           {setLocks(newReleasedGrant(2, 1, 5), "n/c"), setLocks(newReleasedGrant(nextEpoch, 10, 20), lockB), second},
		},
		RuleVisibility: {
			"get misses a grant":               {first, newGet(0, 0, 20)},
			"listing misses a grant":           {first, newRead(List, 20, 21)},
			"grant ends before its deadline":   {lost, newGet(0, 0, 100)},
			"forced release frees immediately": {lost, newRecord(ForceRelease, OK, 1, 30, 31), newGet(0, 0, 40)},
		},
		RuleLossNotice: {
			"late notice":         {newRecord(LossNotice, OK, 1, 0, 111)},
			"validity beyond TTL": {newGrant(1, 10, 20, 121)},
		},
		RuleForcedRelease: {"renewed afterwards": {newGrant(1, 10, 100, 200), newRecord(ForceRelease, OK, 1, 30, 31)}},
		RuleWatch: {
			"earlier token":    {first, second, newRead(Watch, 0, 90, newState(2, 0), newState(1, 0))},
			"earlier value":    {first, newProclamation(OK, 1, 20), newRead(Watch, 0, 90, newState(1, 1), newState(1, 0))},
			"earlier revision": {first, newRead(Watch, 0, 90, State{Lock: lockA, Revision: 5}, newState(1, 0))},
			"grant reappears":  {first, newRead(Watch, 0, 90, newState(1, 0), newState(0, 0), newState(1, 0))},
			"repeated vacancy": {newRead(Watch, 0, 90, newState(0, 0), newState(0, 0))},
		},
		RuleListing: {
			"repeated lock": {first, newRead(List, 20, 21, newState(1, 0), newState(1, 0))},
			"other prefix":  {first, editRecords(newRead(List, 20, 21, newState(1, 0)), func(r *Record) { r.Prefix = lockB })},
		},
		RuleAtomicity: {"partial grant": {setLocks(newAttempt(Unknown, 1, 10), lockA, lockB), newRead(List, 20, 21, newState(1, 0))}},
		RuleLedger: {
			"lost update":           {newLedgerWrite(OK, 1, 1), newLedgerWrite(OK, 2, 1)},
			"stale token accepted":  {newLedgerWrite(OK, 2, 1), newLedgerWrite(OK, 1, 2)},
			"valid holder rejected": {first, newLedgerWrite(Rejected, 1, 1)},
		},
		RuleScenario: {"failed assertion": {newRecord(Scenario, Violated, 0, 0, 1)}},
	} {
		for name, parts := range histories {
			t.Run(fmt.Sprint(expected, "/", name), func(t *testing.T) {
				require.Contains(t, listViolatedRules(Options{MaxClockDrift: 0.1}, parts...), expected)
			})
		}
	}
}

func TestClockTolerancePermitsOnlySmallerOverlaps(t *testing.T) {
	overlap := slices.Concat(newReleasedGrant(1, 10, 50), newReleasedGrant(2, 44, 70))
	require.Empty(t, listViolatedRules(Options{ClockTolerance: 5}, overlap))
	require.Equal(t, []Rule{RuleMutualExclusion, RuleLinearizability}, listViolatedRules(Options{ClockTolerance: 4}, overlap))
}

func TestCheckRejectsTooFewOperations(t *testing.T) {
	options := Options{MinCounts: map[string]int{FormatCountName(Acquire, OK): 1}}
	require.Empty(t, listViolatedRules(options, newReleasedGrant(1, 10, 20)))
	require.Contains(t, Check(newAttempt(Unknown, 1, 10), options).String(), `VIOLATION coverage: the count of "acquire ok" (0) must be at least 1`)
}
