package protocol

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// Mode says with which others a grant can hold its lock: only with those of the same mode, up to GetHolderLimit.
// A value from 1 to MaxPermits is a permit, of a lock that has that many.
type Mode uint16

// The modes other than those of permits.
const (
	ModeExclusive Mode = 0
	ModeShared    Mode = math.MaxUint16
)

// NewMode requires arguments that ValidateMode accepts.
func NewMode(isShared bool, permitCount uint32) Mode {
	if isShared {
		return ModeShared
	}
	return Mode(permitCount)
}

// IsShared is the field shared of a message.
func (m Mode) IsShared() bool { return m == ModeShared }

// GetPermitCount is the field permits of a message.
func (m Mode) GetPermitCount() uint32 {
	if m == ModeShared {
		return 0
	}
	return uint32(m)
}

// GetHolderLimit returns how many grants of the mode a lock can have at once.
func (m Mode) GetHolderLimit() int {
	if m == ModeShared {
		return math.MaxInt
	}
	return max(int(m), 1)
}

func (m Mode) String() string {
	switch m {
	case ModeExclusive:
		return "exclusive"
	case ModeShared:
		return "shared"
	default:
		return fmt.Sprintf("permits=%d", uint16(m))
	}
}

// ValidateMode checks the mode of a request for lockCount locks, with a value of valueSize bytes.
func ValidateMode(isShared bool, permitCount uint32, lockCount, valueSize int) error {
	switch {
	case isShared && permitCount != 0:
		return fmt.Errorf("shared must not be set together with permits (%d)", permitCount)
	case permitCount > MaxPermits:
		return fmt.Errorf("permits (%d) must not exceed %d", permitCount, MaxPermits)
	case permitCount != 0 && lockCount > 1:
		return fmt.Errorf("an acquisition of a permit must name one lock, not %d", lockCount)
	case (isShared || permitCount != 0) && valueSize > 0:
		return errors.New("only an exclusive acquisition can have a value")
	default:
		return nil
	}
}

// validateModeOperands is for a request that sets shared or permits.
func validateModeOperands(request *meridianv1.Request) error {
	if request.Operation != meridianv1.Operation_OPERATION_ACQUIRE && request.Operation != meridianv1.Operation_OPERATION_VALIDATE_TOKEN {
		return fmt.Errorf("%s must not set shared or permits", request.Operation)
	}
	return ValidateMode(request.Shared, request.Permits, 1+len(request.AdditionalNames), len(request.Value))
}

// HaveSameHolders reports whether two states of a lock have the same holders and value. A watch
// delivers a state only if that is false. Either state may be nil, which stands for a free lock.
func HaveSameHolders(a, b *meridianv1.LockState) bool {
	return a.GetToken() == b.GetToken() && a.GetHolderCount() == b.GetHolderCount() && a.GetNewestToken() == b.GetNewestToken() &&
		bytes.Equal(a.GetValue(), b.GetValue())
}

// UsesLockModes reports whether request needs the capability "lock-modes".
func UsesLockModes(request *meridianv1.Request) bool {
	return request.Shared || request.Permits != 0 || request.List.GetKind() == meridianv1.ListKind_LIST_KIND_HOLDERS
}
