package routing

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/peerpb"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// unroutedTimeout is how long a request waits for its namespace to appear in
	// the directory. It exceeds two of the longest WAN round trips.
	unroutedTimeout = 600 * time.Millisecond
	// maxUnroutedSize bounds the bytes of such requests.
	maxUnroutedSize = 4 << 20
)

// route is a namespace's directory entry and its owner, which may be nil.
type route struct {
	namespace *meridianv1.Namespace
	group     *group
}

// unroutedRun holds requests for a namespace that is not in the directory.
type unroutedRun struct {
	namespace    string
	kind         peerpb.BatchKind
	segment      protocol.Segment
	cost         int
	requestCount int
	deadline     clock.Instant
}

// forward sends a copy of segment, whose requests all name namespace, to the
// owner. Every request is eventually answered, by the owner or by the router.
func (r *Router) forward(namespace string, kind peerpb.BatchKind, segment protocol.Segment, cost, requestCount int) {
	route, isKnown := r.routes[namespace]
	switch {
	case route.group != nil:
		route.group.admitSegment(kind, segment, cost, requestCount)
	case isKnown:
		r.refuseSegment(segment, describeMissingOwner)
	case r.unroutedSize+len(segment.Items) > maxUnroutedSize:
		r.refuseSegment(segment, describeUnroutedOverflow)
	default:
		segment.Items = slices.Clone(segment.Items)
		r.unrouted = append(r.unrouted, unroutedRun{namespace, kind, segment, cost, requestCount, r.now.Add(unroutedTimeout)})
		r.unroutedSize += len(segment.Items)
		if len(r.unrouted) == 1 {
			r.follower.Refresh()
		}
	}
}

func (r *Router) expireUnrouted() {
	expiredCount := 0
	for _, run := range r.unrouted {
		if run.deadline > r.now {
			r.follower.Refresh()
			break
		}
		r.unroutedSize -= len(run.segment.Items)
		r.refuseSegment(run.segment, r.describeUnknownNamespace)
		expiredCount++
	}
	r.unrouted = slices.Delete(r.unrouted, 0, expiredCount)
}

func (r *Router) acceptDirectory(directory *meridianv1.Directory) {
	if !r.follower.Accept(directory) {
		return
	}
	r.updateGroups(directory.Groups)
	previousRoutes := r.routes
	r.routes = make(map[string]route, len(directory.Namespaces))
	for _, namespace := range directory.Namespaces {
		if !namespace.Deleted {
			r.routes[namespace.Name] = route{namespace: namespace, group: r.findGroup(namespace.Group)}
		}
	}

	// Waiting requests go first, which keeps each namespace's writes in order.
	r.unrouted = slices.DeleteFunc(r.unrouted, func(run unroutedRun) bool {
		_, isKnown := r.routes[run.namespace]
		if isKnown {
			r.unroutedSize -= len(run.segment.Items)
			r.forward(run.namespace, run.kind, run.segment, run.cost, run.requestCount)
		}
		return isKnown
	})

	reassigned := map[string]bool{}
	for name, previous := range previousRoutes {
		if current := r.routes[name]; current.group != previous.group || current.namespace.GetTableId() != previous.namespace.TableId {
			reassigned[name] = true
		}
	}
	if len(reassigned) > 0 {
		r.recoverEvents(func(namespace string) bool { return reassigned[namespace] })
	}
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
			previous.refuseAllBatches()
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

func (r *Router) describeUnknownNamespace(namespace string) *meridianv1.Response {
	if r.follower.Current() == nil {
		return r.describeMissingDirectory()
	}
	return newFailure(meridianv1.Status_STATUS_NOT_FOUND, "namespace %q does not exist", namespace)
}

func (r *Router) describeMissingDirectory() *meridianv1.Response {
	return newFailure(meridianv1.Status_STATUS_UNAVAILABLE,
		"gateway %q has not yet received the directory from a global voter", r.environment.Node().Name)
}

func describeMissingOwner(namespace string) *meridianv1.Response {
	return newFailure(meridianv1.Status_STATUS_UNAVAILABLE,
		"namespace %q has no owner, because no group in its failover regions is available", namespace)
}

func describeUnroutedOverflow(namespace string) *meridianv1.Response {
	return newFailure(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED,
		"namespace %q is unknown to the gateway, whose queue for such requests (%d bytes) is full", namespace, maxUnroutedSize)
}
