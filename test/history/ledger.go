package history

import (
	"cmp"
	"slices"
)

// checkLedgers checks the accounts of the fenced ledger. A holder reads the
// balance and writes it back plus 1, so the accepted writes must be 1, 2, 3, ...
// with tokens that never decrease. A repeated balance is a lost update.
func (c *checker) checkLedgers() {
	lastWrites := map[string]*Record{}
	byBalance := func(a, b *Record) int { return cmp.Compare(a.Balance, b.Balance) }
	for _, record := range slices.SortedStableFunc(slices.Values(c.recordsByKind[LedgerWrite]), byBalance) {
		path := record.Locks[0]
		if record.Outcome != OK {
			if g := c.getLock(path).grants[record.Token]; g != nil && g.hold != nil && c.isBefore(record.Return, g.hold.Return) {
				c.addViolation(RuleLedger, []*Record{g.hold, record}, "account %s rejected token %d while it was valid", path, record.Token)
			}
			continue
		}
		previous := cmp.Or(lastWrites[path], &Record{})
		if record.Balance != previous.Balance+1 || record.Token < previous.Token {
			c.addViolation(RuleLedger, []*Record{lastWrites[path], record}, "account %s accepted balance %d with token %d after balance %d with token %d",
				path, record.Balance, record.Token, previous.Balance, previous.Token)
		}
		lastWrites[path] = record
	}
}
