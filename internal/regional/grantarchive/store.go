package grantarchive

// SQLite reads with system calls, so a stalled disk blocks only the calling goroutine. It has no background
// work, and verifies the checksum of each page before it interprets any byte of it.

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"github.com/ncruces/go-sqlite3"

	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

const (
	// formatVersion is the file's user_version.
	formatVersion = 2
	// pageChecksumSize is the number of reserved bytes per page with which SQLite's file system layer keeps checksums.
	pageChecksumSize = 8
	// maxRowsPerQuery bounds the rows that an iteration reads ahead.
	maxRowsPerQuery = 256
	// connectionSettings lock the file, and limit the cache to 8 MiB. They overwrite freed pages, whose rows a salvage would find.
	connectionSettings = `PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = TRUNCATE; PRAGMA synchronous = FULL;
		PRAGMA temp_store = MEMORY; PRAGMA cache_size = -8192; PRAGMA secure_delete = ON`
	// Parts have a table with row IDs, because a search in one without them reads each large value that it passes.
	schema = `CREATE TABLE histories (number INTEGER PRIMARY KEY, id BLOB NOT NULL UNIQUE);
		CREATE TABLE entries (history INTEGER, key BLOB, value BLOB NOT NULL, PRIMARY KEY (history, key)) WITHOUT ROWID;
		CREATE TABLE parts (history INTEGER, key BLOB, value BLOB NOT NULL, UNIQUE (history, key))`
)

var errLaterFormat = errors.New("the file has the format of a later release")

// store is the open file. Its methods do nothing useful after a failure, which err keeps.
type store struct {
	connection *sqlite3.Conn
	statements map[string]*sqlite3.Stmt
	err        error
}

// row is an entry, or the ID and the number of a history.
type row struct {
	key, value []byte
	number     int64
}

func (s *store) openFile(path string) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o600) // SQLite would create it with a wider mode.
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	if s.connection, err = sqlite3.OpenFlags(path, sqlite3.OPEN_READWRITE); err != nil {
		return err
	}
	if info.Size() == 0 {
		_, err = s.connection.FileControl("", sqlite3.FCNTL_RESERVE_BYTES, pageChecksumSize)
		s.recordError(err)
	}
	if s.executeScript(connectionSettings); info.Size() == 0 {
		s.executeScript(fmt.Sprintf("BEGIN; %s; PRAGMA user_version = %d; COMMIT", schema, formatVersion))
	}
	switch version := s.queryNumber("PRAGMA user_version"); {
	case s.queryNumber("PRAGMA checksum_verification") != 1 || version < formatVersion: // Guard HISTORY_PAGE_CHECKSUMS.
		s.recordCorruption(errors.New("the header of the file is damaged"))
	case version > formatVersion:
		s.recordError(fmt.Errorf("%w (%d)", errLaterFormat, version))
	}
	return s.err
}

// closeFile rolls a transaction in progress back.
func (s *store) closeFile() error {
	for _, statement := range s.statements {
		_ = statement.Close() // It only repeats the error of its last execution.
	}
	return s.connection.Close()
}

// isDamage reports whether err shows that the content of the file is damaged, as opposed to a full or failing disk.
func isDamage(err error) bool {
	for _, cause := range []error{grantlog.ErrCorrupt, sqlite3.CORRUPT, sqlite3.NOTADB, sqlite3.ERROR, sqlite3.IOERR_DATA, sqlite3.IOERR_CORRUPTFS} {
		if errors.Is(err, cause) {
			return true
		}
	}
	return false
}

func (s *store) recordError(err error) {
	if s.err == nil {
		s.err = err
	}
}

func (s *store) recordCorruption(err error) {
	if err != nil {
		s.recordError(fmt.Errorf("%w: %w", grantlog.ErrCorrupt, err))
	}
}

func (s *store) executeScript(script string) {
	if s.err == nil {
		s.err = s.connection.Exec(script)
	}
}

// runStatement binds number to ?1 and blobs to the later parameters, and calls readRow for each row of the result.
func (s *store) runStatement(text string, readRow func(*sqlite3.Stmt), number int64, blobs ...[]byte) {
	statement := s.statements[text]
	if statement == nil && s.err == nil {
		if statement, _, s.err = s.connection.Prepare(text); s.err == nil {
			s.statements[text] = statement
		}
	}
	if s.err != nil {
		return
	}
	if statement.BindCount() > 0 {
		s.recordError(statement.BindInt64(1, number))
	}
	for i, blob := range blobs {
		s.recordError(statement.BindBlob(i+2, blob))
	}
	for s.err == nil && statement.Step() {
		readRow(statement)
	}
	s.recordError(statement.Reset())
}

func (s *store) queryNumber(text string, blobs ...[]byte) (number int64) {
	s.runStatement(text, func(result *sqlite3.Stmt) { number = result.ColumnInt64(0) }, 0, blobs...)
	return number
}

// queryRows requires that text selects a key and a value.
func (s *store) queryRows(text string, number int64, blobs ...[]byte) (rows []row) {
	s.runStatement(text, func(result *sqlite3.Stmt) {
		rows = append(rows, row{key: result.ColumnBlob(0, nil), value: result.ColumnBlob(1, nil)})
	}, number, blobs...)
	return rows
}

// findHistoryNumber returns 0 if the file has no history with id.
func (s *store) findHistoryNumber(id grantlog.HistoryID) int64 {
	return s.queryNumber("SELECT number FROM histories WHERE id = ?2", encodeHistoryID(id))
}

func (s *store) addHistory(id grantlog.HistoryID) int64 {
	return s.queryNumber("INSERT INTO histories (id) VALUES (?2) RETURNING number", encodeHistoryID(id))
}

func (s *store) listHistories() (rows []row) {
	s.runStatement("SELECT id, number FROM histories ORDER BY id", func(result *sqlite3.Stmt) {
		if id := result.ColumnBlob(0, nil); len(id) > historyIDPrefixSize {
			rows = append(rows, row{key: id, number: result.ColumnInt64(1)})
		} else {
			s.recordCorruption(errors.New("the ID of a history is too short"))
		}
	}, 0)
	return rows
}

func getTableName(key []byte) string {
	if key[0] == partKind {
		return "parts"
	}
	return "entries"
}

// getEntry returns nil if key has no value.
func (s *store) getEntry(history int64, key []byte) []byte {
	for _, found := range s.queryRows("SELECT key, value FROM "+getTableName(key)+" WHERE history = ?1 AND key = ?2", history, key) {
		return found.value
	}
	return nil
}

func (s *store) putEntry(history int64, key, value []byte) {
	s.runStatement("REPLACE INTO "+getTableName(key)+" VALUES (?1, ?2, ?3)", nil, history, key, value)
}

func (s *store) deleteEntry(history int64, key []byte) {
	s.runStatement("DELETE FROM "+getTableName(key)+" WHERE history = ?1 AND key = ?2", nil, history, key)
}

// listEntries returns up to count entries from firstKey on that have its kind.
func (s *store) listEntries(history int64, firstKey []byte, count int) []row {
	text := fmt.Sprint("SELECT key, value FROM ", getTableName(firstKey), " WHERE history = ?1 AND key >= ?2 AND key < ?3 ORDER BY key LIMIT ", count)
	endKey := []byte{firstKey[0] + 1}
	return s.checkOrder(s.queryRows(text, history, firstKey, endKey), firstKey, endKey)
}

// listPreviousEntry returns the last entry before key that has its kind, if there is one.
func (s *store) listPreviousEntry(history int64, key []byte) []row {
	const text = "SELECT key, value FROM entries WHERE history = ?1 AND key < ?2 AND key >= ?3 ORDER BY key DESC LIMIT 1"
	return s.checkOrder(s.queryRows(text, history, key, key[:1]), key[:1], key)
}

// checkOrder returns rows if their keys rise from firstKey, and precede endKey. A misplaced page could otherwise make an iteration endless.
func (s *store) checkOrder(rows []row, firstKey, endKey []byte) []row {
	for i, current := range rows {
		if bytes.Compare(current.key, firstKey) < 0 || bytes.Compare(current.key, endKey) >= 0 || i > 0 && bytes.Compare(current.key, rows[i-1].key) <= 0 {
			s.recordCorruption(errors.New("the keys are out of order"))
			return nil
		}
	}
	return rows
}
