// Package routing is the deterministic part of a gateway. It forwards clients'
// requests, in batches, to the leader of the group that owns each namespace,
// fans out watches, and relays admin requests.
//
// The router keeps state per batch and none per request. It copies request and
// response bytes without decoding them, unless it has to reject a request.
package routing

import (
	"sync/atomic"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/gateway/steering"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// submissionLookahead is the distance, in runs, at which Submit prefetches connections.
const submissionLookahead = 4

// Router is a gateway's actor.Actor. Except for NewConnection, its methods must
// run on the actor's thread, and take effect at the next Flush, or for renewals Tick.
type Router struct {
	environment actor.Environment
	region      string
	// now is the time of the last Tick. No timeout here affects safety, so the
	// request path reads the clock only once for each submission and batch.
	now clock.Instant
	// resumedAt is the first tick after the last long pause of this process.
	resumedAt clock.Instant
	lastID    uint64
	follower  *directory.Follower
	// longPauseCount counts the pauses beyond protocol.MaxGatewayPause, up to activeAt. New connections read it on other threads.
	longPauseCount atomic.Uint32
	activeAt       clock.Instant
	// clusterVersion is a protocol.ClusterVersion, which connections read on other threads.
	clusterVersion atomic.Uint32
	// directoryPosition is read on other threads too.
	directoryPosition atomic.Pointer[protocol.DirectoryPosition]
	// views are the local groups' parts of directories that are newer than the follower's.
	views []*meridianv1.Directory
	// routes and groups mirror the follower's directory and the views.
	routes map[string]route
	// routedNamespaces has the entries from which routes was built.
	routedNamespaces []*meridianv1.Namespace
	groups           []*group
	unrouted         []unroutedRun
	unroutedSize     int
	retryHolds       retryHoldTable
	outages          outageTable
	connections      map[protocol.ConnectionID]*Connection
	// waitingSessionCounts has the sum of each identity's sessionGeneration.chargedCount.
	waitingSessionCounts map[protocol.IdentityID]int
	// localGatewayCount is derived from windowConfig.
	localGatewayCount int
	windowConfig      *config.Config
	// batches holds the unanswered batches of all groups, by ID.
	batches      map[uint64]*batch
	watches      *watchTable
	admin        *adminRelay
	balancer     *steering.Balancer
	drain        drain
	counters     counters
	statusSource StatusSource
	// meter covers the requests that belong to no open connection.
	meter    flowcontrol.Meter
	sharing  flowcontrol.SharingTracker
	overload overloadScratch
	work     localWork
	// rejections is scratch space for response items.
	rejections []byte
}

// NewRouter returns a router that has no directory yet.
func NewRouter(environment actor.Environment) *Router {
	r := &Router{
		environment:          environment,
		region:               environment.Node().Region,
		now:                  environment.Now(),
		activeAt:             environment.Now(),
		lastID:               environment.Random().Uint64() >> 1,
		follower:             directory.NewGatewayFollower(environment),
		balancer:             steering.NewBalancer(environment),
		routes:               map[string]route{},
		connections:          map[protocol.ConnectionID]*Connection{},
		batches:              map[uint64]*batch{},
		waitingSessionCounts: map[protocol.IdentityID]int{},
		outages:              outageTable{byNamespace: map[string]*outage{}},
	}
	r.watches = newWatchTable(r)
	r.admin = newAdminRelay(r)
	return r
}

// Submit routes the requests in submission, and does not retain it.
func (r *Router) Submit(submission *Submission) {
	data, sessionUpdates := submission.data, submission.sessionUpdates
	r.recordActivity(r.environment.Now())
	for i := range submission.runs {
		run := &submission.runs[i]
		if later := i + submissionLookahead; later < len(submission.runs) {
			submission.runs[later].connection.prefetchForSubmission()
		}
		end := run.namespaceSize + run.itemsSize
		if !run.connection.isClosed {
			r.submitRun(run, data[:run.namespaceSize], data[run.namespaceSize:end], sessionUpdates[:run.sessionUpdateCount])
		}
		if len(r.overload.rejections) > 0 && (i+1 == len(submission.runs) || submission.runs[i+1].connection != run.connection) {
			r.deliverRejections(run.connection)
		}
		data, sessionUpdates = data[end:], sessionUpdates[run.sessionUpdateCount:]
	}
}

// SubmitFrame combines Submission.AddFrame and Submit, for a client that runs on
// the router's thread. It may call Deliver before it returns.
func (r *Router) SubmitFrame(connection *Connection, frame []byte) error {
	var submission Submission
	responses, err := submission.AddFrame(connection, frame)
	if len(responses) > 0 && !connection.isClosed {
		connection.options.Deliver(responses)
	}
	r.Submit(&submission)
	return err
}

func (r *Router) submitRun(run *run, namespace, items []byte, sessionUpdates []sessionUpdate) {
	connection := run.connection
	if run.kind == peerpb.BatchKind_BATCH_KIND_WRITE && connection.longPauseCount != r.longPauseCount.Load() && connection.options.Abort != nil {
		// The run may have waited for longer than the tombstone of its session lasts. A live client sends it again.
		connection.options.Abort()
		return
	}
	if connection.id == 0 {
		connection.id = protocol.ConnectionID(r.allocateID())
		r.connections[connection.id] = connection
	}
	// Each listing is a run of its own, for its cost at the leader. Counting a flood of them would move other clients.
	if isListing := run.kind == peerpb.BatchKind_BATCH_KIND_READ && run.requestCount == 1 && run.cost >= flowcontrol.Quantum; !isListing {
		r.balancer.AddRun(connection.getSteeringClient())
	}
	r.sharing.AddIdentity(connection.options.Identity, r.now)
	if run.kind == kindLocal {
		r.submitLocalRun(connection, items)
		return
	}
	// The directory's copy of the name saves an allocation.
	route := r.routes[string(namespace)]
	name := route.namespace.GetName()
	if name == "" {
		name = string(namespace)
	}
	for _, update := range sessionUpdates {
		connection.updateSession(name, update)
	}
	if route.group != nil { // As forward would, without its map lookups.
		r.overload.defersRejections = true
		route.group.admitRun(run.kind, &connection.meter, connection.newSegment(items), run.cost, run.requestCount)
		r.overload.defersRejections = false
		return
	}
	r.forward(name, run.kind, connection.newSegment(items), run.cost, run.requestCount)
}

func (r *Router) handleLocalRequest(connection *Connection, request *meridianv1.Request, item []byte) {
	switch request.Operation {
	case meridianv1.Operation_OPERATION_WATCH, meridianv1.Operation_OPERATION_POLL_PREFIX:
		r.watches.addWatch(connection, request)
	case meridianv1.Operation_OPERATION_UNWATCH:
		if watch := connection.watches[request.WatchId]; watch != nil {
			r.watches.removeWatch(watch)
		}
	case meridianv1.Operation_OPERATION_DESCRIBE_HOST:
		connection.describeHost(request.Host)
	case meridianv1.Operation_OPERATION_SELECT_STREAM: // Only STREAM_ACTION_CLOSE is submitted.
		r.Disconnect(connection)
	case meridianv1.Operation_OPERATION_ADMIN:
		// The call outlives item, so it is decoded from a copy.
		forEachRequest(append([]byte(nil), item...), func(request *meridianv1.Request, _ []byte) {
			r.admin.startCall(connection, request.Id, request.Admin)
		})
	}
}

// Receive implements actor.Actor.
func (r *Router) Receive(envelope *peerpb.Envelope) {
	switch body := envelope.Body.(type) {
	case *peerpb.Envelope_BatchReply:
		if group := r.findEarlyGroup(envelope, body.BatchReply.GetCommitted()); group != nil {
			group.recordCommit(body.BatchReply.Committed)
		}
		r.handleBatchReply(envelope.From, body.BatchReply)
	case *peerpb.Envelope_EarlyReply:
		if group := r.findEarlyGroup(envelope, body.EarlyReply.GetEntry()); group != nil {
			group.holdEarlyReply(envelope.From, body.EarlyReply)
		}
	case *peerpb.Envelope_SyncNotice:
		if group := r.findEarlyGroup(envelope, body.SyncNotice); group != nil {
			group.recordSync(envelope.From, body.SyncNotice)
		}
	case *peerpb.Envelope_LeaderInfo:
		if group := r.findGroup(body.LeaderInfo.GetGroup()); group != nil {
			group.handleLeaderInfo(envelope.From, body.LeaderInfo)
		}
	case *peerpb.Envelope_GatewayReport:
		r.balancer.ReceiveReport(envelope.From, body.GatewayReport)
	case *peerpb.Envelope_Directory:
		r.acceptDirectory(body.Directory)
	case *peerpb.Envelope_DirectoryDelta:
		if r.follower.AcceptDelta(envelope) {
			r.updateRoutes()
		}
	case *peerpb.Envelope_DirectoryConfirmation:
		r.acceptConfirmation(envelope.From, body.DirectoryConfirmation)
	case *peerpb.Envelope_AppliedView:
		r.acceptView(body.AppliedView)
	case *peerpb.Envelope_AdminCall:
		r.admin.handleCall(body.AdminCall)
	case *peerpb.Envelope_AdminReply:
		r.admin.handleReply(envelope.From, body.AdminReply)
	}
}

// Tick implements actor.Actor.
func (r *Router) Tick() {
	previous := r.now
	if r.now = r.environment.Now(); r.now.Sub(previous) >= r.environment.Config().Timing.UnreachableTimeout/2 {
		r.resumedAt = r.now
	}
	r.recordActivity(r.now)
	r.follower.Tick()
	r.expireUnrouted()
	for _, group := range r.groups {
		group.flow.Tick(r.now)
		group.checkLeader()
		group.checkSyncNotices()
		group.checkBatches()
		group.checkBacklogs()
		group.sealDueBatches()
	}
	r.tickOutages()
	r.releaseRetries()
	r.watches.tick()
	r.admin.tick()
	r.balancer.Tick(r.now, r.describeRoutes())
	r.tickDrain()
}

func (r *Router) recordActivity(now clock.Instant) {
	if now.Sub(r.activeAt) > protocol.MaxGatewayPause {
		r.longPauseCount.Add(1)
	}
	r.activeAt = now
}

// Flush implements actor.Actor.
func (r *Router) Flush() {
	r.watches.sendReads()
	for _, group := range r.groups {
		group.drainBacklogs()
		group.flushBatches()
	}
}

func (r *Router) handleBatchReply(from string, reply *peerpb.BatchReply) {
	for _, cost := range reply.GetCosts() {
		if batch := r.batches[cost.BatchId]; batch != nil {
			batch.group.flow.RecordRealCost(batch.usage, int(cost.Cost))
		}
	}
	for _, id := range reply.GetDelayedBatchIds() {
		if batch := r.batches[id]; batch != nil {
			batch.group.delayBatch(from, batch)
		}
	}
	for _, id := range reply.GetBatchIds() {
		if batch := r.batches[id]; batch != nil {
			batch.group.handleOutcome(from, batch, reply.Outcome)
		}
	}
	// Changes go first, because a read in the same reply may have a higher
	// revision, which would suppress them.
	for _, change := range reply.GetChanges() {
		r.watches.handleChange(change)
	}
	deliver := (*Router).deliverSegments
	if reply.GetHasLeaseRejections() {
		deliver = (*Router).deliverLeaseRejections
	}
	if err := deliver(r, reply.GetSegments()); err != nil {
		r.environment.Logger().Error("discarding the rest of a batch reply", "from", from, "error", err)
	}
}

// allocateID returns an ID for a connection, batch, read or admin call. IDs
// count from a random value, so a reply to an earlier process matches nothing.
func (r *Router) allocateID() uint64 {
	r.lastID++
	return r.lastID
}
