package routing

import (
	"cmp"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// unroutedTimeout is how long a request waits for its namespace to appear, or for
	// the global group to confirm its absence. That takes up to three WAN round trips.
	unroutedTimeout = 2 * time.Second
	// maxUnroutedSize bounds the bytes of such requests.
	maxUnroutedSize = 4 << 20
)

// route is a namespace's directory entry and its owner, which may be nil.
type route struct {
	namespace *meridianv1.Namespace
	group     *group
}

// unroutedRun holds requests for a namespace that needs a confirmation.
type unroutedRun struct {
	namespace    string
	kind         peerpb.BatchKind
	segment      protocol.Segment
	cost         int
	requestCount int
	queuedAt     clock.Instant
}

// forward sends a copy of segment, whose requests all name namespace, to the
// owner. Every request is eventually answered, by the owner or by the router.
func (r *Router) forward(namespace string, kind peerpb.BatchKind, segment protocol.Segment, cost, requestCount int) {
	route, isKnown := r.routes[namespace]
	switch isQueueFull := r.unroutedSize+len(segment.Items) > maxUnroutedSize; {
	case route.group != nil:
		route.group.admitSegment(kind, segment, cost, requestCount)
	case isKnown && (isQueueFull || !r.needsConfirmation(namespace)):
		r.rejectSegment(segment, r.describeMissingOwner)
	case isQueueFull:
		r.rejectSegment(segment, describeUnroutedOverflow)
	default:
		segment.Items = slices.Clone(segment.Items)
		r.unrouted = append(r.unrouted, unroutedRun{namespace, kind, segment, cost, requestCount, r.environment.Now()})
		r.unroutedSize += len(segment.Items)
		r.follower.Refresh()
	}
}

// needsConfirmation reports whether namespace is absent, or has lost its sessions in a
// recovery. Clients do not retry after either answer, so a stale directory must not give it.
func (r *Router) needsConfirmation(namespace string) bool {
	route, isKnown := r.routes[namespace]
	return !isKnown || route.group == nil && r.follower.Current().GetRecovery() != nil
}

// expireUnrouted gives a final answer only from a directory that was confirmed after the request arrived.
func (r *Router) expireUnrouted() {
	expiredCount := 0
	for _, run := range r.unrouted {
		describeFailure := r.describeUnconfirmedNamespace
		if r.follower.IsConfirmedSince(run.queuedAt) {
			describeFailure = func(namespace string) *meridianv1.Response { return r.describeConfirmedNamespace(namespace, run.kind) }
		} else if r.now.Sub(run.queuedAt) < unroutedTimeout {
			r.follower.Refresh()
			r.follower.RequestConfirmation()
			break
		}
		r.unroutedSize -= len(run.segment.Items)
		r.rejectSegment(run.segment, describeFailure)
		expiredCount++
	}
	r.unrouted = slices.Delete(r.unrouted, 0, expiredCount)
}

func (r *Router) acceptDirectory(received *meridianv1.Directory) {
	if r.follower.Accept(received) {
		r.updateRoutes()
	}
}

func (r *Router) acceptConfirmation(voter string, confirmation *peerpb.DirectoryConfirmation) {
	if r.follower.AcceptConfirmation(voter, confirmation) {
		r.views = nil
		r.updateRoutes()
	}
}

// acceptView lets a region that has restarted in isolation serve every namespace that
// its groups have applied, even if no voter within reach knows of them.
func (r *Router) acceptView(view *meridianv1.Directory) {
	isSameGroup := func(other *meridianv1.Directory) bool { return other.Groups[0].Name == view.Groups[0].Name }
	isCurrent := func(other *meridianv1.Directory) bool { return isSameGroup(other) && other.Index >= view.Index }
	if len(view.GetGroups()) > 0 && !r.isViewObsolete(view) && !slices.ContainsFunc(r.views, isCurrent) {
		r.views = append(slices.DeleteFunc(r.views, isSameGroup), view)
		slices.SortFunc(r.views, func(a, b *meridianv1.Directory) int { return cmp.Compare(a.Index, b.Index) })
		r.updateRoutes()
	}
}

func (r *Router) isViewObsolete(view *meridianv1.Directory) bool {
	current := r.follower.Current()
	return current != nil && (view.LogId != current.LogId || view.Index <= current.Index)
}

// GetDirectoryPosition returns the position for a new Attach. It is safe for concurrent use.
func (r *Router) GetDirectoryPosition() protocol.DirectoryPosition {
	if position := r.directoryPosition.Load(); position != nil {
		return *position
	}
	return protocol.DirectoryPosition{Index: 1} // An owner would not check an attach with index 0.
}

func (r *Router) updateRoutes() {
	groups, namespaces := r.follower.Current().GetGroups(), r.follower.Current().GetNamespaces()
	r.views = slices.DeleteFunc(r.views, r.isViewObsolete)
	// A directory of format version 1 has no version field.
	version := cmp.Or(r.follower.Current().GetVersion(), 1)
	for _, view := range r.views {
		version = max(version, view.Version)
		namespaces = directory.MergeSorted(namespaces, view.Namespaces, nil, (*meridianv1.Namespace).GetName)
		if directory.FindGroup(r.follower.Current(), view.Groups[0].Name) == nil {
			groups = slices.Concat(groups, view.Groups[:1])
		}
	}
	r.clusterVersion.Store(version)
	if current := r.follower.Current(); current != nil {
		r.directoryPosition.Store(&protocol.DirectoryPosition{LogID: current.LogId, Index: current.Index})
	}
	previousGroups := r.groups
	r.updateGroups(groups)
	previousRoutes := r.replaceRoutes(namespaces, !slices.Equal(previousGroups, r.groups))

	// Waiting requests go first, which keeps each namespace's writes in order.
	r.unrouted = slices.DeleteFunc(r.unrouted, func(run unroutedRun) bool {
		isResolved := !r.needsConfirmation(run.namespace)
		if isResolved {
			r.unroutedSize -= len(run.segment.Items)
			r.forward(run.namespace, run.kind, run.segment, run.cost, run.requestCount)
		}
		return isResolved
	})

	r.releaseRetries()

	reassigned, previousOwners := map[string]bool{}, map[*group]bool{}
	for name, previous := range previousRoutes {
		if current := r.routes[name]; current.group != previous.group || current.namespace.GetTableId() != previous.namespace.TableId {
			reassigned[name], previousOwners[previous.group] = true, true
		}
	}
	if len(reassigned) > 0 {
		r.recoverEvents(func(namespace string) bool { return reassigned[namespace] })
		for _, group := range r.groups {
			if previousOwners[group] {
				group.redirectRequests(func(namespace string) bool {
					return previousRoutes[namespace].group == group && !group.ownsNamespace(namespace)
				})
			}
		}
	}
}

// replaceRoutes makes r.routes mirror namespaces, and returns the earlier value of each route that it has replaced or removed.
func (r *Router) replaceRoutes(namespaces []*meridianv1.Namespace, haveGroupsChanged bool) (previousRoutes map[string]route) {
	previousRoutes, previous := map[string]route{}, r.routedNamespaces
	if r.routedNamespaces = namespaces; haveGroupsChanged {
		previousRoutes, previous, r.routes = r.routes, nil, make(map[string]route, len(namespaces))
	}
	for change := range directory.IterateChanges(previous, namespaces) {
		r.counters.routeUpdateCount++
		if replaced, isKnown := r.routes[change.Name()]; isKnown {
			previousRoutes[change.Name()] = replaced
		}
		if namespace := change.After; namespace == nil || namespace.Deleted {
			delete(r.routes, change.Name())
		} else {
			r.routes[namespace.Name] = route{namespace: namespace, group: r.findGroup(namespace.Group)}
		}
	}
	return previousRoutes
}

// recoverEvents compensates for the grants and changes that an earlier leader
// or owner of the affected namespaces may not have delivered.
func (r *Router) recoverEvents(isAffected func(namespace string) bool) {
	r.sendResync(isAffected)
	r.watches.refreshSubscriptions(isAffected)
}

func (r *Router) updateGroups(entries []*meridianv1.Group) {
	groups := make([]*group, len(entries))
	for i, entry := range entries {
		if groups[i] = r.findGroup(entry.Name); groups[i] == nil || groups[i].region != entry.Region {
			groups[i] = newGroup(r, entry)
		}
	}
	for _, previous := range r.groups {
		if !slices.Contains(groups, previous) {
			previous.rejectAllBatches()
		}
	}
	r.groups = groups
}

func (r *Router) findGroup(name string) *group {
	for _, group := range r.groups {
		if group.name == name {
			return group
		}
	}
	return nil
}

func (r *Router) describeUnconfirmedNamespace(namespace string) *meridianv1.Response {
	if _, isKnown := r.routes[namespace]; isKnown {
		failure := r.describeMissingOwner(namespace)
		failure.Namespace = "" // No event tells the client when a retry would learn that its sessions are lost.
		return failure
	}
	if r.follower.Current() == nil {
		return r.describeMissingDirectory()
	}
	return newFailure(meridianv1.Status_STATUS_UNAVAILABLE,
		"gateway %q does not know namespace %q, and reaches no global majority that could confirm its absence", r.environment.Node().Name, namespace)
}

func (r *Router) describeConfirmedNamespace(namespace string, kind peerpb.BatchKind) *meridianv1.Response {
	if _, isKnown := r.routes[namespace]; !isKnown {
		return newFailure(meridianv1.Status_STATUS_NOT_FOUND, "namespace %q does not exist", namespace)
	}
	// After a mere power failure, holders keep the validity that they were promised.
	failure, current := r.describeMissingOwner(namespace), r.follower.Current()
	isNewLog := current.GetRecovery().GetId() == current.GetLogId()
	isSuspended := r.routes[namespace].namespace.SuspendedGroup != "" // The table may return.
	failure.SessionsLost = !isSuspended && (isNewLog || kind != peerpb.BatchKind_BATCH_KIND_RENEW)
	return failure
}

func (r *Router) describeMissingDirectory() *meridianv1.Response {
	return newFailure(meridianv1.Status_STATUS_UNAVAILABLE,
		"gateway %q has not yet received the directory from a global voter", r.environment.Node().Name)
}

func (r *Router) describeMissingOwner(namespace string) *meridianv1.Response {
	if recovery := r.follower.Current().GetRecovery(); recovery != nil {
		return newOutageFailure(namespace,
			"namespace %q has lost its sessions and has no owner yet: %s", namespace, directory.DescribeRecovery(recovery))
	}
	if entry := r.routes[namespace].namespace; entry.GetResidualValidity() != nil {
		return newOutageFailure(namespace, "namespace %q has no owner: %s",
			namespace, directory.DescribeResidualWait(entry, r.environment.Config().Timing.MaxClockDrift))
	}
	return newOutageFailure(namespace,
		"namespace %q has no owner, because no group in its failover regions is available", namespace)
}

func describeUnroutedOverflow(namespace string) *meridianv1.Response {
	return newFailure(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED,
		"namespace %q is unknown to the gateway, whose queue for such requests (%d bytes) is full", namespace, maxUnroutedSize)
}
