package workload

import (
	"sync"

	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/test/history"
)

// ledger is a fenced resource with one account per lock. A deposit is a read and
// a separate write, so only the lock and the fence prevent a lost update.
type ledger struct {
	guard    fence.Guard
	balances sync.Map // lock path -> int64
}

func (l *ledger) readBalance(path string, token int64) (balance int64, err error) {
	err = l.guard.Do(path, token, func() error {
		value, _ := l.balances.LoadOrStore(path, int64(0))
		balance = value.(int64)
		return nil
	})
	return balance, err
}

// writeBalance writes to the ledger without checking that token is still valid.
func (r *reader) writeBalance(path string, token, balance int64) error {
	record := r.startRecord(history.LedgerWrite, token, path)
	record.Balance, record.Outcome = balance, history.Rejected
	err := r.ledger.guard.Do(path, token, func() error {
		r.ledger.balances.Store(path, balance)
		record.Outcome = history.OK
		return nil
	})
	record.Return = r.config.Clock.Now()
	r.writeRecord(record)
	return err
}

// incrementBalance deposits 1, and calls delay between the read and the write.
func (h *holding) incrementBalance(delay func()) error {
	balance, err := h.ledger.readBalance(h.paths[0], h.grant.Token())
	if err != nil {
		return err
	}
	delay()
	return h.writeBalance(h.paths[0], h.grant.Token(), balance+1)
}
