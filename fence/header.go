package fence

import (
	"fmt"
	"net/url"
	"strconv"
	"strings"
)

// HeaderName is the HTTP header, gRPC metadata key or record header that carries a claim.
const HeaderName = "meridian-fence"

// FormatHeader returns the value of HeaderName for a claim of lock. It is a URL query, such as
// "lock=us-east%2Fledger&token=7", with "shared=true" for a reader, or "permits=4&slot=1" for a permit.
func FormatHeader(lock string, claim Claim) string {
	value := "lock=" + url.QueryEscape(lock) + "&token=" + strconv.FormatInt(claim.Token, 10)
	if claim.Shared {
		value += "&shared=true"
	}
	if claim.Permits != 0 || claim.Slot != 0 {
		value += fmt.Sprintf("&permits=%d&slot=%d", claim.Permits, claim.Slot)
	}
	return value
}

// Resource says which grants may perform an operation. The receiver derives it from the operation,
// because a sender that chose the lock could pass with any lock's token. An exclusive grant is always allowed.
type Resource struct {
	// Lock is the path of the lock that guards the resource.
	Lock string
	// AllowsShared also allows shared grants. Set it for an operation that only reads.
	AllowsShared bool
	// Permits, unless it is 0, also allows the permits of a lock that has this many.
	Permits int
}

// ParseHeader returns the claim of r.Lock among the values of HeaderName. Each value has one claim, or several
// that are separated by commas. It returns ErrInvalidArgument unless r.Lock has exactly one claim, in an allowed mode.
func (r Resource) ParseHeader(values ...string) (Claim, error) {
	var found Claim
	for _, value := range values {
		for element := range strings.SplitSeq(value, ",") {
			lock, claim, err := parseHeaderElement(strings.TrimSpace(element))
			if err != nil {
				return Claim{}, err
			}
			if lock != r.Lock {
				continue
			}
			if found.Token != 0 {
				return Claim{}, fmt.Errorf("%w: header %s has several claims of lock %q", ErrInvalidArgument, HeaderName, lock)
			}
			found = claim
		}
	}
	if found.Token == 0 {
		return Claim{}, fmt.Errorf("%w: header %s must have a claim of lock %q", ErrInvalidArgument, HeaderName, r.Lock)
	}
	return found, r.checkMode(found)
}

func (r Resource) checkMode(claim Claim) error {
	switch {
	case claim.Shared && !r.AllowsShared:
		return fmt.Errorf("%w: the operation does not allow a shared grant of lock %q", ErrInvalidArgument, r.Lock)
	case claim.Permits != 0 && claim.Permits != r.Permits:
		return fmt.Errorf("%w: the operation does not allow one of %d permits of lock %q", ErrInvalidArgument, claim.Permits, r.Lock)
	}
	return nil
}

func parseHeaderElement(element string) (lock string, claim Claim, err error) {
	fields, err := url.ParseQuery(element)
	if err != nil {
		return "", Claim{}, fmt.Errorf("%w: header %s must be a URL query: %w", ErrInvalidArgument, HeaderName, err)
	}
	for name, values := range fields {
		switch name {
		case "lock":
			lock = values[0]
		case "token":
			claim.Token, err = strconv.ParseInt(values[0], 10, 64)
		case "shared":
			claim.Shared, err = strconv.ParseBool(values[0])
		case "permits":
			claim.Permits, err = strconv.Atoi(values[0])
		case "slot":
			claim.Slot, err = strconv.Atoi(values[0])
		default:
			return "", Claim{}, fmt.Errorf("%w: header %s has the unknown field %.64q", ErrInvalidArgument, HeaderName, name)
		}
		if err != nil || len(values) > 1 {
			return "", Claim{}, fmt.Errorf("%w: field %s (%.64q) of header %s is malformed or repeated",
				ErrInvalidArgument, name, strings.Join(values, "&"), HeaderName)
		}
	}
	return lock, claim, claim.Validate(lock)
}
