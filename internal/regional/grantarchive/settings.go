package grantarchive

// A replica that replays its log, or catches up, derives blocks with settings that a later entry replaces.
// A deletion is permanent, so only the settings of the latest block count.

import (
	"cmp"

	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

// findLatestWrites returns each history's last write of a block that this replica has derived.
func findLatestWrites(writes []grantlog.Write) map[grantlog.HistoryID]*grantlog.Write {
	latest := map[grantlog.HistoryID]*grantlog.Write{}
	for i := range writes {
		if write := &writes[i]; !write.IsFetched {
			latest[write.GetHistoryID()] = write
		}
	}
	return latest
}

// updateSettings takes the settings of latest, which may be nil, unless h has those of a later block.
func (h *history) updateSettings(latest *grantlog.Write) {
	if latest != nil && cmp.Or(cmp.Compare(latest.Block.Last, h.SettingsRevision), cmp.Compare(latest.Block.EndedAtUs, h.SettingsAtUs)) >= 0 {
		h.Settings, h.SettingsRevision, h.SettingsAtUs = latest.Settings, latest.Block.Last, latest.Block.EndedAtUs
	}
}
