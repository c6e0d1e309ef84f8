package access

import "fmt"

// maxAuditShare is about 2,000 actions.
const maxAuditShare = 1 << 20

// auditShares keeps one identity from filling the log, which would block the actions of all. Once
// the file has half of the size that it may have, each identity may add only a share. Guard AUDIT_SHARES.
type auditShares struct {
	// shareSize is 0 while the file is smaller.
	shareSize      uint64
	sizeByIdentity map[string]uint64
	// lastErr is that of the latest identity that has exceeded its share.
	lastErr error
}

func (s *auditShares) setFileSize(size, limit uint64) {
	if size <= limit/2 {
		*s = auditShares{}
	} else if s.shareSize == 0 {
		*s = auditShares{shareSize: max(min(limit/16, maxAuditShare), 1), sizeByIdentity: map[string]uint64{}}
	}
}

// chargeRecord returns an error if identity must not add a record of size bytes.
func (s *auditShares) chargeRecord(identity string, size int) error {
	if s.shareSize == 0 {
		return nil
	}
	if s.sizeByIdentity[identity] >= s.shareSize {
		s.lastErr = fmt.Errorf("%s exceeds half of the free space that it may use, and identity %q has used its share of the rest; move the file to another volume", AuditFileName, identity)
		return s.lastErr
	}
	s.sizeByIdentity[identity] += uint64(size)
	return nil
}
