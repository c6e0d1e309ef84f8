package webui

import (
	"fmt"
	"html/template"
	"slices"
	"strings"
	"time"

	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
)

const (
	maxTakeoverCount = 6
	// maxValueLength bounds the characters of a value in a listing.
	maxValueLength = 80
)

// view is the data of the templates.
type view struct {
	*clusterstatus.Report
	Query         query
	Time          time.Time
	Sets          []setRow
	OtherGateways []gatewayLink
	// Contents is set only on a namespace's page, and the rest only on the cluster's.
	Contents *contents
	// Traffic is indexed by group.
	Traffic  map[string]traffic
	LockPath string
	// Lock is nil if LockPath is empty.
	Lock *clusterstatus.LockDiagnosis
}

var templateFunctions = template.FuncMap{
	"formatSeconds":     func(milliseconds uint32) string { return fmt.Sprintf("%.1f s", float64(milliseconds)/1000) },
	"formatRoundTrip":   func(microseconds uint32) string { return fmt.Sprintf("%.1f ms", float64(microseconds)/1000) },
	"formatElapsedTime": func(milliseconds uint64) string { return formatDuration(float64(milliseconds)) },
	"formatMeasurement": formatMeasurement,
	"formatAge": func(instant time.Time) string {
		return max(time.Since(instant), 0).Truncate(time.Second).String() + " ago"
	},
	"getLockName":   func(path string) string { return path[strings.IndexByte(path, '/')+1:] },
	"shortenText":   shortenText,
	"splitCommands": splitCommands,
	"subtract":      func(minuend, subtrahend int) int { return minuend - subtrahend },
}

func formatDuration(milliseconds float64) string {
	if milliseconds < 60_000 {
		return fmt.Sprintf("%.1f s", milliseconds/1000)
	}
	return (time.Duration(milliseconds/1000) * time.Second).String()
}

// formatMeasurement takes a time of a clusterstatus.TopReport.
func formatMeasurement(milliseconds float64) string {
	switch {
	case milliseconds == 0:
		return "–"
	case milliseconds < 1000:
		return fmt.Sprintf("%.1f ms", milliseconds)
	}
	return formatDuration(milliseconds)
}

func shortenText(text string) string {
	if shortened := fmt.Sprintf("%.*s", maxValueLength, text); shortened != text {
		return shortened + "…"
	}
	return text
}

func truncateSlice[Item any](items []Item, maxCount int) []Item {
	return items[:min(len(items), maxCount)]
}

// HasUnfinishedTakeover reports whether the takeovers precede the warnings.
func (v *view) HasUnfinishedTakeover() bool {
	return slices.ContainsFunc(v.Takeovers, func(event clusterstatus.TakeoverEvent) bool { return event.Failback != clusterstatus.FailbackDone })
}

// ListLatestTakeovers bounds the announcements.
func (v *view) ListLatestTakeovers() []clusterstatus.TakeoverEvent {
	return truncateSlice(v.Takeovers, maxTakeoverCount)
}

// ListFirstSets bounds the table of election sets.
func (v *view) ListFirstSets() []setRow { return truncateSlice(v.Sets, maxRowCount) }

// ListFirstWaiters bounds the queue of the lock that was looked up.
func (v *view) ListFirstWaiters() []clusterstatus.Waiter {
	return truncateSlice(v.Lock.Waiters, maxRowCount)
}

// GetLockListingURL returns the listing of the lock that was looked up, in tab of its namespace's page.
func (v *view) GetLockListingURL(tab string) string {
	namespace, name, _ := strings.Cut(v.LockPath, "/")
	return query{Namespace: namespace, Tab: tab, Name: name}.formatURL()
}

// textPart is a part of a message.
type textPart struct {
	Text      string
	IsCommand bool
}

// splitCommands splits message at the backticks that enclose commands.
func splitCommands(message string) (parts []textPart) {
	for {
		before, rest, _ := strings.Cut(message, "`meridian ")
		arguments, after, found := strings.Cut(rest, "`")
		if !found {
			return append(parts, textPart{Text: message})
		}
		parts, message = append(parts, textPart{Text: before}, textPart{Text: "meridian " + arguments, IsCommand: true}), after
	}
}

// TrimmedLockPath returns LockPath without the white space around it, or "" if it has none.
func (v *view) TrimmedLockPath() string {
	if trimmed := strings.TrimSpace(v.LockPath); trimmed != v.LockPath {
		return trimmed
	}
	return ""
}

// FindLink returns the route from region to group, or nil if it is unknown.
func (v *view) FindLink(region, group string) *clusterstatus.Link {
	index := slices.IndexFunc(v.Links, func(link clusterstatus.Link) bool { return link.FromRegion == region && link.ToGroup == group })
	if index < 0 {
		return nil
	}
	return &v.Links[index]
}
