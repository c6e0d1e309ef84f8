package access

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// AuditFileName is the name of the audit log in a gateway's data directory.
const AuditFileName = "audit.log"

const (
	// AuditTimeout is the longest that an action, or Close, waits for the disk.
	AuditTimeout     = 3 * time.Second
	maxQueuedRecords = 8192
	// These keep a client without rights from filling the disk. Of a denied request above
	// maxDeniedRequestSize, only the ID and the operation are recorded.
	maxDenialsPerMinute  = 120
	maxDeniedRequestSize = 1024
	// auditLineOverhead is about the size of a line without its request and message.
	auditLineOverhead = 160
)

// AuditEvent is the stage of an operator action that a record describes.
type AuditEvent string

// The audit events.
const (
	AuditDenied    AuditEvent = "denied"
	AuditRequested AuditEvent = "requested"
	// AuditPrepared replaces AuditRequested if only a ticket for the action is requested.
	AuditPrepared  AuditEvent = "prepared"
	AuditCompleted AuditEvent = "completed"
	// auditResumed has no request. It follows a failure, once the file can be written again.
	auditResumed AuditEvent = "resumed"
)

// AuditRecord is one event for the audit log.
type AuditRecord struct {
	Event    AuditEvent `json:"event"`
	Identity string     `json:"identity"`
	Address  string     `json:"address"`
	// Status and Message give the outcome, or the reason for a denial.
	Status  string `json:"status,omitempty"`
	Message string `json:"message,omitempty"`
	// Request is not retained.
	Request *meridianv1.Request `json:"-"`
}

// auditLine is the JSON form of a record.
type auditLine struct {
	Time time.Time `json:"time"`
	AuditRecord
	EncodedRequest json.RawMessage `json:"request"`
	// DroppedCount is the number of records omitted since the previous line.
	DroppedCount int `json:"dropped_count,omitempty"`

	result chan error
}

// AuditLog appends JSON lines to a file from its own goroutine. It opens the file
// for each write, so the file can be rotated by renaming it.
type AuditLog struct {
	path   string
	logger *slog.Logger
	queue  chan auditLine
	done   chan struct{}

	mutex             sync.Mutex
	isClosed          bool
	droppedCount      int
	denialCount       int
	denialWindowStart time.Time
	// lastErr is the result of the write or check that ended at checkedAt.
	lastErr   error
	checkedAt time.Time
	shares    auditShares
}

// OpenAuditLog creates the audit log in directory if it does not exist.
func OpenAuditLog(directory string, logger *slog.Logger) (*AuditLog, error) {
	log := &AuditLog{
		path:   filepath.Join(directory, AuditFileName),
		logger: logger,
		queue:  make(chan auditLine, maxQueuedRecords),
		done:   make(chan struct{}),
	}
	err := os.MkdirAll(directory, 0o700)
	if err == nil {
		err = log.appendLines(nil)
	}
	if err != nil {
		return nil, fmt.Errorf("open the audit log in data_directory %q: %w", directory, err)
	}
	log.recordResult(probeVolume(log.path))
	go log.writeQueuedLines()
	return log, nil
}

// AddRecord queues record without blocking. An omitted record is counted in the next line.
func (l *AuditLog) AddRecord(record AuditRecord) { _ = l.enqueueRecord(record, nil) }

// SyncRecord returns once record is on disk. It fails if ctx has ended, and record may then still be written.
func (l *AuditLog) SyncRecord(ctx context.Context, record AuditRecord) error {
	result := make(chan error, 1)
	if err := l.enqueueRecord(record, result); err != nil {
		return err
	}
	select {
	case err := <-result:
		return errors.Join(err, ctx.Err())
	case <-ctx.Done():
		return fmt.Errorf("wait for the disk: %w", ctx.Err())
	}
}

// Close writes the queued records. It must be called once.
func (l *AuditLog) Close() {
	l.mutex.Lock()
	l.isClosed = true
	close(l.queue)
	l.mutex.Unlock()
	select {
	case <-l.done:
	case <-time.After(AuditTimeout):
		l.logger.Error("cannot write the audit log", "record_count", len(l.queue), "error", os.ErrDeadlineExceeded)
	}
}

func (l *AuditLog) enqueueRecord(record AuditRecord, result chan error) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if l.isClosed || len(l.queue) == cap(l.queue) || record.Event == AuditDenied && !l.admitDenial(now) {
		l.droppedCount++
		return errors.New("the audit log is closed or its queue is full")
	}
	if record.Event == AuditDenied && record.Request.SizeVT() > maxDeniedRequestSize {
		record.Request = &meridianv1.Request{Id: record.Request.Id, Operation: record.Request.Operation}
	}
	encoded, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(record.Request)
	if err == nil {
		err = l.shares.chargeRecord(record.Identity, auditLineOverhead+len(record.Message)+len(encoded))
	}
	if err != nil {
		l.droppedCount++
		return err
	}
	record.Request = nil
	l.queue <- auditLine{Time: now.UTC(), AuditRecord: record, EncodedRequest: encoded, DroppedCount: l.droppedCount, result: result}
	l.droppedCount = 0
	return nil
}

func (l *AuditLog) admitDenial(now time.Time) bool {
	if now.Sub(l.denialWindowStart) >= time.Minute {
		l.denialWindowStart, l.denialCount = now, 0
	}
	l.denialCount++
	return l.denialCount <= maxDenialsPerMinute
}

func (l *AuditLog) writeQueuedLines() {
	defer close(l.done)
	failedCount := 0
	for first, isOpen := l.waitForLine(); isOpen; first, isOpen = l.waitForLine() {
		lines := []auditLine{first}
		for range len(l.queue) {
			lines = append(lines, <-l.queue)
		}
		lines[0].DroppedCount += failedCount
		failedCount = 0
		err := l.appendLines(lines)
		if l.recordResult(err); err != nil {
			l.logger.Error("cannot write the audit log", "record_count", len(lines), "error", err)
		}
		for _, line := range lines {
			if err != nil {
				failedCount += line.DroppedCount
			}
			if err != nil && line.Event != auditResumed {
				failedCount++
			}
			if line.result != nil {
				line.result <- err
			}
		}
	}
}

func (l *AuditLog) appendLines(lines []auditLine) error {
	file, err := os.OpenFile(l.path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := checkFreeSpace(l.path); err != nil && len(lines) > 0 {
		return err
	}
	if err := prepareAppend(file); err != nil {
		return err
	}
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false) // An escape has six times the size that chargeRecord has counted.
	for _, line := range lines {
		if err := encoder.Encode(line); err != nil {
			return err
		}
	}
	if _, err := text.WriteTo(file); err != nil {
		return err
	}
	return file.Sync()
}

// prepareAppend makes the directory entry of a new file durable, and terminates
// a last line that a crash or a full disk left incomplete.
func prepareAppend(file *os.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if info.Size() == 0 {
		directory, err := os.Open(filepath.Dir(file.Name()))
		if err != nil {
			return err
		}
		return errors.Join(directory.Sync(), directory.Close())
	}
	var last [1]byte
	if _, err = file.ReadAt(last[:], info.Size()-1); err == nil && last[0] != '\n' {
		_, err = file.WriteString("\n")
	}
	return err
}
