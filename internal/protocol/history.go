package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// The limits of HistorySettings.
const (
	MinHistoryRetention = time.Minute
	MaxHistoryRetention = 3660 * 24 * time.Hour
	MinHistorySize      = 1 << 20
	defaultHistorySize  = 8 << 30
)

// HistoryPollInterval is how long a client that follows a history waits after a page with the latest event.
const HistoryPollInterval = 250 * time.Millisecond

// GetHistorySize returns the most bytes that a replica keeps of a history.
func GetHistorySize(settings *meridianv1.HistorySettings) uint64 {
	return cmp.Or(settings.GetMaxSize(), defaultHistorySize)
}

// UsesHistory reports whether request needs the capability "history".
func UsesHistory(request *meridianv1.Request) bool {
	return request.List.GetKind() == meridianv1.ListKind_LIST_KIND_HISTORY || SetsHistory(request.Admin)
}

// SetsHistory reports whether request, which may be nil, sets or clears a namespace's history.
func SetsHistory(request *meridianv1.AdminRequest) bool {
	return request.GetSetHistory() != nil || request.GetCreateNamespace().GetHistory() != nil
}

// ValidateHistorySettings checks the settings of a request, which may be nil.
func ValidateHistorySettings(settings *meridianv1.HistorySettings) error {
	switch {
	case settings == nil:
		return nil
	case settings.RetentionMs < uint64(MinHistoryRetention.Milliseconds()) || settings.RetentionMs > uint64(MaxHistoryRetention.Milliseconds()):
		return fmt.Errorf("the retention of a history (%d ms) must be from 1 minute to 3660 days", settings.RetentionMs)
	case settings.MaxSize != 0 && settings.MaxSize < MinHistorySize:
		return fmt.Errorf("the maximum size of a history (%d bytes) must be at least 1 MiB", settings.MaxSize)
	case settings.StartIndex != 0 || settings.IsFromCreation || settings.Id != 0:
		return errors.New("history.start_index, history.is_from_creation and history.id are reserved for servers")
	}
	return nil
}

func validateHistoryQuery(list *meridianv1.ListQuery) error {
	switch query := list.History; {
	case query == nil:
		return nil
	case list.Kind != meridianv1.ListKind_LIST_KIND_HISTORY:
		return fmt.Errorf("list.history must not be set with list.kind %s", list.Kind)
	case query.SinceUs < 0 || query.UntilUs < 0:
		return fmt.Errorf("since_us (%d) and until_us (%d) must not precede 1970", query.SinceUs, query.UntilUs)
	case query.UntilUs != 0 && query.UntilUs < query.SinceUs:
		return fmt.Errorf("until_us (%d) must not precede since_us (%d)", query.UntilUs, query.SinceUs)
	case query.Name == "":
		return nil
	case list.Prefix != "":
		return errors.New("list.history.name must not be set together with list.prefix")
	default:
		return ValidateName(query.Name)
	}
}
