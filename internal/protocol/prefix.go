package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// The limits of prefix watches.
const (
	// MaxPrefixLocks and MaxPrefixSize bound the held locks under a watched prefix, and their encoded bytes.
	MaxPrefixLocks = 1 << 16
	MaxPrefixSize  = 32 << 20
	// In one namespace, an identity may watch MaxPrefixesPerIdentity
	// prefixes. Together they may match MaxPrefixOverlap times the limits of one.
	MaxPrefixesPerIdentity = 64
	MaxPrefixOverlap       = 4
	// PrefixPollTimeout is when a gateway answers a poll without an update. It is below ResponseTimeout.
	PrefixPollTimeout = time.Second
	// PrefixStartTimeout replaces it for the next poll, if a poll has ended before the owner confirmed its first state.
	PrefixStartTimeout = 8 * time.Second
	// An update takes no further state once it has MaxPrefixUpdateSize bytes.
	MaxPrefixUpdateSize = 256 << 10

	maxCursorLength = 128
)

// PrefixLimitFormat describes MaxPrefixesPerIdentity and a namespace.
const PrefixLimitFormat = "the identity has reached the limit of %d watched prefixes in namespace %s"

// SplitPrefixPath splits "namespace/prefix" at its first slash. The prefix may be empty.
func SplitPrefixPath(path string) (namespace, prefix string, err error) {
	namespace, prefix, found := strings.Cut(path, "/")
	if !found {
		return "", "", fmt.Errorf("path %.80q must have the form NAMESPACE/PREFIX, where PREFIX may be empty", path)
	}
	return namespace, prefix, cmp.Or(ValidateNamespace(namespace), validateText("prefix", prefix, MaxNameLength))
}

func validatePrefixPoll(poll *meridianv1.PrefixPoll) error {
	if poll == nil {
		return errors.New("prefix_poll must be set")
	}
	return cmp.Or(validateText("prefix", poll.Prefix, MaxNameLength), validateText("cursor", poll.Cursor, maxCursorLength))
}

// NewPrefixPoll returns the request for the update that follows cursor.
func NewPrefixPoll(namespace, prefix, cursor string) *meridianv1.Request {
	return &meridianv1.Request{
		Operation: meridianv1.Operation_OPERATION_POLL_PREFIX, Namespace: namespace, PrefixPoll: &meridianv1.PrefixPoll{Prefix: prefix, Cursor: cursor},
	}
}
