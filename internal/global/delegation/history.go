package delegation

import meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"

// historyVersion is the first global format version with Namespace.history.
const historyVersion = 5

// historyIDVersion is the first with HistorySettings.id.
const historyIDVersion = 6

// newHistorySettings returns nil if requested is nil. previous is nil unless the namespace has a history, which then continues.
func (t *transition) newHistorySettings(requested, previous *meridianv1.HistorySettings, isCreation bool) *meridianv1.HistorySettings {
	if requested == nil || t.Version < historyVersion {
		return nil
	}
	settings := &meridianv1.HistorySettings{RetentionMs: requested.RetentionMs, MaxSize: requested.MaxSize, StartIndex: uint64(t.index), IsFromCreation: isCreation}
	if previous != nil {
		settings.StartIndex, settings.IsFromCreation, settings.Id = previous.StartIndex, previous.IsFromCreation, previous.Id
	} else if t.Version >= historyIDVersion { // Another cluster, or a log that was restored or rolled back, uses the same indexes.
		settings.Id = t.BranchId
	}
	return settings
}

func (t *transition) setHistory(request *meridianv1.SetHistory) *Rejection {
	namespace, rejection := t.resolveNamespace(request.Name)
	if rejection == nil {
		namespace.History = t.newHistorySettings(request.History, namespace.History, false)
	}
	return rejection
}

// restoreHistorySettings lets a restored cluster show what its disks still have. Its table indexes start again, so
// a table with the index of the creation is not the first.
func restoreHistorySettings(saved *meridianv1.HistorySettings) *meridianv1.HistorySettings {
	settings := saved.CloneVT()
	if settings != nil {
		settings.IsFromCreation = false
	}
	return settings
}
