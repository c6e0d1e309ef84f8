package webui

import (
	"fmt"
	"html/template"
	"slices"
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
}

// FindLink returns the route from region to group, or nil if it is unknown.
func (v *view) FindLink(region, group string) *clusterstatus.Link {
	index := slices.IndexFunc(v.Links, func(link clusterstatus.Link) bool { return link.FromRegion == region && link.ToGroup == group })
	if index < 0 {
		return nil
	}
	return &v.Links[index]
}
