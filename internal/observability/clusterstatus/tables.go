package clusterstatus

// The status of every replica has its first tables. The rest come in pages, from leaders only.

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	firstPageSize = 256
	// namesPerPage leaves room in a page for tables that have arrived since the directory.
	namesPerPage = protocol.MaxNamespacesPerPage - 512
)

// tableReader reads pages concurrently, because the directory tells where each starts.
type tableReader struct {
	source       Source
	namesByGroup map[string][]string
	queries      errgroup.Group
	// pages has nil for a page that got no answer.
	pages map[nodeRole][]*meridianv1.NodeStatus
}

func newTableReader(source Source, current *meridianv1.Directory) *tableReader {
	r := &tableReader{source: source, namesByGroup: map[string][]string{}, pages: map[nodeRole][]*meridianv1.NodeStatus{}}
	for _, namespace := range current.GetNamespaces() {
		group := directory.GetTableGroup(namespace)
		r.namesByGroup[group] = append(r.namesByGroup[group], namespace.Name)
	}
	return r
}

// startReading does nothing if the tables of leader are being read, or fit into its status.
func (r *tableReader) startReading(ctx context.Context, leader nodeRole) {
	names := r.namesByGroup[leader.group]
	if leader.node == "" || leader.group == "" || len(names) <= firstPageSize/2 || r.pages[leader] != nil {
		return
	}
	pages := make([]*meridianv1.NodeStatus, (len(names)+namesPerPage-1)/namesPerPage)
	r.pages[leader] = pages
	for index := range pages {
		r.queries.Go(func() (err error) {
			page := &meridianv1.NamespacePage{FirstName: names[index*namesPerPage], MaxCount: protocol.MaxNamespacesPerPage}
			pages[index], err = getStatusPage(ctx, r.source, leader, &meridianv1.GetNodeStatus{}, page)
			return err
		})
	}
}

// completeStatuses adds the pages to each leader's status. A leader that has not sent them all counts as unresponsive.
func (r *tableReader) completeStatuses(ctx context.Context, statuses map[nodeRole]*meridianv1.NodeStatus) error {
	for target, status := range statuses {
		if status.GetConsensus().GetState() == "leader" {
			r.startReading(ctx, target)
		}
	}
	if err := r.queries.Wait(); isOverloaded(err) {
		return err
	}
	for target, pages := range r.pages {
		if slices.Contains(pages, nil) {
			delete(statuses, target)
		} else if status := statuses[target]; status != nil {
			for _, page := range pages {
				status.Namespaces = append(status.Namespaces, page.Namespaces...) // addNamespaces ignores repetitions.
			}
		}
	}
	return nil
}
