package webui

import (
	"context"
	"fmt"
	"net/url"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
)

func parseURL(t *testing.T, address string) query {
	parsed, err := url.Parse(address)
	require.NoError(t, err)
	q, err := parseQuery(parsed.Query())
	require.NoError(t, err)
	return q
}

func TestNamespacePagesCoverEveryMatchOnce(t *testing.T) {
	v := &view{Report: &clusterstatus.Report{}}
	for index := range 1250 {
		v.Namespaces = append(v.Namespaces, clusterstatus.Namespace{Name: fmt.Sprintf("n%04d", index)})
	}
	require.Len(t, v.SelectNamespaces().Rows, maxRowCount)
	require.Equal(t, query{Start: 1}, parseURL(t, v.SelectNamespaces().Links[0].URL))

	var listed []clusterstatus.Namespace
	v.Query.Prefix = "n1"
	for range 3 {
		table := v.SelectNamespaces()
		listed, v.Query = append(listed, table.Rows...), parseURL(t, table.Links[len(table.Links)-1].URL)
	}
	require.Equal(t, v.Namespaces[1000:], listed)
	require.Equal(t, query{Prefix: "n1", Start: 101}, v.Query, "the last page links only to the previous one")
}

// distantSource has a table of 50 pages, whose last has the only match.
type distantSource struct{ Source }

func (distantSource) List(_ context.Context, request *meridianv1.ListRequest) (*meridianv1.ListPage, error) {
	time.Sleep(maxSearchTime / 10)
	if index, _ := strconv.Atoi(request.PageToken); index < 49 {
		return &meridianv1.ListPage{NextPageToken: strconv.Itoa(index + 1)}, nil
	}
	return &meridianv1.ListPage{Locks: []*meridianv1.LockState{{Name: "last", Held: true}}}, nil
}

func TestLongSearchContinuesOnFurtherPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := &view{Report: &clusterstatus.Report{}, Query: query{Namespace: "orders", Tab: tabLocks, Prefix: "last"}}
		for range 4 {
			startedAt := time.Now()
			v.Contents = readContents(t.Context(), distantSource{}, v.Query)
			require.Equal(t, maxSearchTime, time.Since(startedAt))
			require.Contains(t, v.DescribeListing(), "only part of the namespace")
			links := v.ListPageLinks()
			v.Query = parseURL(t, links[len(links)-1].URL)
		}
		v.Contents = readContents(t.Context(), distantSource{}, v.Query)
		require.Equal(t, "1 on this page, which is the last.", v.DescribeListing())
	})
}

func TestInvalidParameterIsNamed(t *testing.T) {
	for text, expected := range map[string]string{
		"start=-1": "start", "start=99999999999": "start", "namespace=a&tab=x": "tab", "namespace=a&sort=x": "sort", "namespace=A": "namespace",
	} {
		values, err := url.ParseQuery(text)
		require.NoError(t, err)
		_, err = parseQuery(values)
		require.ErrorContains(t, err, expected)
	}
}
