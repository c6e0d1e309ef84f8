package webui

// The links between the pages of a table.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
)

// namespaceTable is the listed part of the namespaces. Note is empty if that is all.
type namespaceTable struct {
	Rows  []clusterstatus.Namespace
	Note  string
	Links []link
}

// SelectNamespaces returns the notable namespaces, or a page of those with the query's prefix.
func (v *view) SelectNamespaces() namespaceTable {
	q := v.Query
	linkTo := func(text string, start int) link {
		q.Start = start
		return link{Text: text, URL: q.formatURL()}
	}
	if q.Namespace != "" || q.Start == 0 && q.Prefix == "" {
		table := namespaceTable{Rows: v.ListNotableNamespaces()}
		if len(table.Rows) < len(v.Namespaces) {
			table.Note = fmt.Sprintf("These are %d of %d namespaces: those that do not serve, then the busiest.", len(table.Rows), len(v.Namespaces))
			table.Links = []link{linkTo("All, by name", 1)}
		}
		return table
	}
	matches := slices.DeleteFunc(slices.Clone(v.Namespaces), func(namespace clusterstatus.Namespace) bool { return !strings.HasPrefix(namespace.Name, q.Prefix) })
	if len(matches) == 0 {
		return namespaceTable{Note: "No namespace that you may read starts with this prefix."}
	}
	first := min(max(q.Start, 1), len(matches))
	last := min(first+maxRowCount-1, len(matches))
	table := namespaceTable{Rows: matches[first-1 : last], Note: fmt.Sprintf("Namespaces %d to %d of %d.", first, last, len(matches))}
	if first > 1 {
		table.Links = append(table.Links, linkTo("Previous page", max(first-maxRowCount, 1)))
	}
	if last < len(matches) {
		table.Links = append(table.Links, linkTo("Next page", last+1))
	}
	return table
}

// ListTabs keeps the prefix, except between the names of locks and those of a set's elections.
func (v *view) ListTabs() (links []link) {
	for _, tab := range tabs {
		q := query{Namespace: v.Query.Namespace, Tab: tab}
		if tab != tabLeaders && v.Query.Tab != tabLeaders {
			q.Prefix = v.Query.Prefix
		}
		links = append(links, link{tab, q.formatURL(), tab == v.Query.Tab})
	}
	return links
}

// ListRankings returns a link for each order of the tab "top".
func (v *view) ListRankings() (links []link) {
	q := v.Query
	for _, q.Ranking = range rankings {
		links = append(links, link{q.Ranking, q.formatURL(), q.Ranking == v.Query.getRanking()})
	}
	return links
}

func (v *view) isFirstPage() bool { return v.Query.PageToken == "" || v.Contents.HasRestarted }

// isSearchUnfinished reports whether maxSearchTime has ended the page.
func (v *view) isSearchUnfinished() bool {
	return v.Contents.nextPageToken != "" && v.Contents.countRows() < maxRowCount
}

// DescribeListing says whether the rows are all that match.
func (v *view) DescribeListing() string {
	rowCount, isLastPage := v.Contents.countRows(), v.Contents.nextPageToken == ""
	switch {
	case v.isSearchUnfinished():
		return fmt.Sprintf("%d found so far: the search has covered only part of the namespace.", rowCount)
	case isLastPage && v.isFirstPage():
		return fmt.Sprintf("%d found.", rowCount)
	case isLastPage:
		return fmt.Sprintf("%d on this page, which is the last.", rowCount)
	}
	return fmt.Sprintf("%d on this page. Each page is sorted, but a name can be on any page.", rowCount)
}

// ListPageLinks returns the links below a listing. A page token leads only forward.
func (v *view) ListPageLinks() (links []link) {
	first, next := v.Query, v.Query
	first.PageToken, next.PageToken = "", v.Contents.nextPageToken
	if !v.isFirstPage() {
		links = append(links, link{Text: "First page", URL: first.formatURL()})
	}
	if !v.isSearchUnfinished() {
		if next.PageToken != "" {
			links = append(links, link{Text: "Next page", URL: next.formatURL()})
		}
		return links
	}
	links = append(links, link{Text: "Continue the search", URL: next.formatURL()})
	for _, gateway := range v.OtherGateways {
		if len(v.Namespaces) == 1 && gateway.region == v.Namespaces[0].Region && gateway.region != v.GatewayRegion {
			return append(links, link{Text: "Search faster in " + gateway.region, URL: gateway.URL})
		}
	}
	return links
}
