package webui

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/cinderholt/meridian/internal/protocol"
)

// The tabs of a namespace's page.
const (
	tabLocks   = "locks"
	tabHolders = "holders"
	tabWaiters = "waiters"
	tabLeaders = "leaders"
	tabTop     = "top"
)

var (
	tabs     = []string{tabLocks, tabHolders, tabWaiters, tabLeaders, tabTop}
	rankings = []string{"queue", "rate", "wait", "hold"}
)

// query has the parameters of the page's URL. It selects the page of Namespace if that is set, and otherwise the cluster's.
type query struct {
	Namespace string
	// Prefix selects the names of locks, elections or namespaces.
	Prefix string

	// These apply to a namespace's page.
	Tab, Set, Ranking, PageToken string
	// Name selects the holders or waiters of exactly one lock, in place of Prefix.
	Name string

	// These apply to the cluster's page. Start is the position in the list of namespaces by name, from 1, or 0 for the notable ones.
	Lock  string
	Start int
}

func parseQuery(values url.Values) (query, error) {
	q := query{Namespace: values.Get("namespace"), Prefix: values.Get("prefix")}
	if q.Namespace == "" {
		start, err := strconv.ParseUint(cmp.Or(values.Get("start"), "0"), 10, 30)
		if err != nil {
			return q, fmt.Errorf("parameter start (%.80q) must be a position in the list of namespaces", values.Get("start"))
		}
		q.Lock, q.Start, q.Prefix = values.Get("lock"), int(start), strings.TrimSpace(q.Prefix)
		return q, nil
	}
	q.Tab, q.Set, q.Ranking, q.PageToken = cmp.Or(values.Get("tab"), tabLocks), values.Get("set"), values.Get("sort"), values.Get("page")
	q.Name = values.Get("name")
	switch {
	case !slices.Contains(tabs, q.Tab):
		return q, fmt.Errorf("parameter tab (%.80q) must be one of %s", q.Tab, strings.Join(tabs, ", "))
	case !slices.Contains(rankings, q.getRanking()):
		return q, fmt.Errorf("parameter sort (%.80q) must be one of %s", q.Ranking, strings.Join(rankings, ", "))
	}
	return q, protocol.ValidateNamespace(q.Namespace)
}

func (q query) getRanking() string { return cmp.Or(q.Ranking, rankings[0]) }

// formatURL is the inverse of parseQuery.
func (q query) formatURL() string {
	values := url.Values{}
	for name, value := range map[string]string{
		"namespace": q.Namespace, "prefix": q.Prefix, "name": q.Name,
		"tab": q.Tab, "set": q.Set, "sort": q.Ranking, "page": q.PageToken, "lock": q.Lock,
	} {
		if value != "" {
			values.Set(name, value)
		}
	}
	if q.Start != 0 {
		values.Set("start", strconv.Itoa(q.Start))
	}
	return (&url.URL{Path: "/", RawQuery: values.Encode()}).String()
}

// link is an anchor. IsCurrent marks the selected one of several.
type link struct {
	Text, URL string
	IsCurrent bool
}
