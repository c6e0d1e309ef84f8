package webui

import (
	"fmt"
	"html/template"
	"slices"
	"strings"
	"time"

	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
)

// view is the data of page.html.
type view struct {
	*clusterstatus.Report
	Time time.Time
	// Traffic is indexed by group.
	Traffic  map[string]traffic
	LockPath string
	// Lock is nil if LockPath is empty.
	Lock *clusterstatus.LockDiagnosis
}

var templateFunctions = template.FuncMap{
	"formatSeconds":   func(milliseconds uint32) string { return fmt.Sprintf("%.1f s", float64(milliseconds)/1000) },
	"formatRoundTrip": func(microseconds uint32) string { return fmt.Sprintf("%.1f ms", float64(microseconds)/1000) },
	"splitCommands":   splitCommands,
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
