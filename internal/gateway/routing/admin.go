package routing

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	maxAdminCalls = 4096
	// A status or directory query costs its node time for every namespace. One identity may
	// have maxQueriesPerNode unanswered or in a burst, and queriesPerTick on average.
	maxQueriesPerNode = 64
	queriesPerTick    = 8
	// maxAdminCallsPerIdentity keeps one identity's status queries from excluding operators.
	maxAdminCallsPerIdentity = maxAdminCalls / 2
	nodeCallTimeout          = 2 * time.Second
	// adminRetryInterval exceeds the time to forward, commit and answer over a WAN.
	adminRetryInterval = 900 * time.Millisecond
)

// adminRelay sends admin requests to their recipients and waits for the replies.
type adminRelay struct {
	router *Router
	calls  []*adminCall
	// lastVoter answered the last call for the global leader.
	lastVoter string
	// queryCounts falls in each tick, but not below the number of unanswered queries.
	queryCounts    map[queryKey]int
	queryRejection *meridianv1.Response
	nextStatusAt   map[statusKey]clock.Instant
}

type queryKey struct {
	identity protocol.IdentityID
	node     string
}

type adminCall struct {
	connection *Connection
	requestID  uint64
	// group selects a replica at each recipient.
	group string
	// request is as the client sent it. That of message has no ticket fields.
	request *meridianv1.AdminRequest
	message *peerpb.AdminCall
	// recipients are tried in turn. target describes them in an error message.
	recipients   []string
	role         meridianv1.Role
	target       string
	attemptCount int
	timeout      time.Duration
	startedAt    clock.Instant
	sentAt       clock.Instant
	// probeID is the ID of the status calls that precede an irreversible call. It is 0 once
	// the call can take effect, so that no late reply rejects it.
	probeID uint64
	// withheldResponse is the global leader's OK to a deletion that its owner can still abort.
	withheldResponse *meridianv1.Response
	// knownDirectory is the gateway's directory at the start. A voter may answer with a delta from it.
	knownDirectory *meridianv1.Directory
}

func newAdminRelay(router *Router) *adminRelay {
	return &adminRelay{router: router, queryCounts: map[queryKey]int{}, nextStatusAt: map[statusKey]clock.Instant{}, queryRejection: newFailure(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED,
		"the identity's status and directory queries for one node must not exceed %d at a time or %d per second",
		maxQueriesPerNode, queriesPerTick*int(time.Second/actor.TickInterval))}
}

func (a *adminRelay) startCall(connection *Connection, requestID uint64, request *meridianv1.AdminRequest) {
	router := a.router
	if a.countQuery(connection, request) > maxQueriesPerNode {
		connection.sendResponse(requestID, a.queryRejection)
		return
	}
	action := request.CloneVT()
	action.RequestTicket, action.Ticket, action.NamespacePage = false, 0, getForwardedPage(connection, request)
	call := &adminCall{
		connection: connection,
		requestID:  requestID,
		request:    request,
		message:    &peerpb.AdminCall{Id: router.allocateID(), Gateway: router.environment.Node().Name, Request: action, Ticket: request.Ticket},
		timeout:    protocol.AdminCallTimeout,
		startedAt:  router.now,
		sentAt:     router.now.Add(-adminRetryInterval),
	}
	call.message.AwaitsOutcome = action.GetDeleteNamespace() != nil
	call.knownDirectory = router.Directory()
	call.message.KnownDirectory = directory.GetPosition(call.knownDirectory).ToMessage()
	response := a.resolveRecipients(call)
	if response == nil && !protocol.IsAdminQuery(request) && !request.RequestTicket && request.Ticket == 0 {
		response = newFailure(meridianv1.Status_STATUS_INVALID_ARGUMENT,
			"ticket must be set and not 0, so that a delayed copy of the call has no effect: first send the same action with request_ticket")
	}
	if request.GetGetDirectory().GetComplete() && router.wouldDropSettings(request) {
		response = newFailure(meridianv1.Status_STATUS_FAILED_PRECONDITION,
			"get_directory.reader_version is too low for the cluster's settings, so a backup would omit some: upgrade the command line")
	}
	if response == nil && !a.hasCapacity(connection) {
		response = newFailure(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, "the gateway has too many admin requests in progress (%d)", len(a.calls))
	}
	if response != nil {
		call.finish(response)
		return
	}
	// The probes precede the ticket, which is valid only for the same request.
	if needsProbes(request) && request.Ticket == 0 {
		call.probeID = router.allocateID()
	}
	a.calls = append(a.calls, call)
	a.sendCall(call)
}

// countQuery returns the new count for request, or 0 if it is an operator's action.
func (a *adminRelay) countQuery(connection *Connection, request *meridianv1.AdminRequest) int {
	if request.GetGetNodeStatus() == nil && request.GetGetDirectory() == nil {
		return 0
	}
	key := queryKey{connection.options.Identity, request.Node}
	a.queryCounts[key]++
	return a.queryCounts[key]
}

func (a *adminRelay) hasCapacity(connection *Connection) bool {
	identityCallCount := 0
	for _, call := range a.calls {
		if call.connection.options.Identity == connection.options.Identity {
			identityCallCount++
		}
	}
	return len(a.calls) < maxAdminCalls && identityCallCount < maxAdminCallsPerIdentity
}

// resolveRecipients sets the recipients of call, or returns its response.
func (a *adminRelay) resolveRecipients(call *adminCall) *meridianv1.Response {
	request := call.message.Request
	isForThisGateway := request.Role == meridianv1.Role_ROLE_GATEWAY && (request.Node == "" || request.Node == call.message.Gateway)
	switch {
	case isForThisGateway, request.Node == "" && request.GetGetDirectory().GetCached():
		return a.router.answerAdminRequest(request)
	case request.Node != "":
		return a.resolveNode(call)
	case request.Group != "":
		call.role, call.target = meridianv1.Role_ROLE_REPLICA, fmt.Sprintf("the leader of group %q", request.Group)
		call.recipients, call.group = a.router.environment.Config().ListReplicas(request.Group), request.Group
		if group := a.router.findGroup(request.Group); group != nil {
			call.attemptCount = max(0, slices.Index(call.recipients, group.leader))
		}
	default:
		call.role, call.target, call.recipients = meridianv1.Role_ROLE_VOTER, "the global leader", a.rankVoters()
	}
	if len(call.recipients) == 0 {
		return newFailure(meridianv1.Status_STATUS_NOT_FOUND, "no node in the gateway's configuration can be %s", call.target)
	}
	return nil
}

func (a *adminRelay) resolveNode(call *adminCall) *meridianv1.Response {
	request := call.message.Request
	node := a.router.environment.Config().FindNode(request.Node)
	if node == nil {
		return newFailure(meridianv1.Status_STATUS_NOT_FOUND, "node %q is not in the gateway's configuration", request.Node)
	}
	roles := listRoles(node)
	if call.role = request.Role; call.role == meridianv1.Role_ROLE_UNSPECIFIED && len(roles) == 1 {
		call.role = roles[0]
	}
	if !slices.Contains(roles, call.role) {
		return newFailure(meridianv1.Status_STATUS_INVALID_ARGUMENT, "role (%s) must be one of the roles of node %q: %v", call.role, node.Name, roles)
	}
	if call.role == meridianv1.Role_ROLE_REPLICA {
		if call.group = cmp.Or(request.Group, node.ListGroups()[0]); !node.HostsGroup(call.group) {
			return newFailure(meridianv1.Status_STATUS_INVALID_ARGUMENT, "group (%q) must be one of the groups of node %q: %v", call.group, node.Name, node.ListGroups())
		}
	}
	call.recipients, call.target, call.timeout = []string{node.Name}, fmt.Sprintf("node %q", node.Name), nodeCallTimeout
	return nil
}

// rankVoters lists the voter that last answered, then the others from nearest to farthest.
func (a *adminRelay) rankVoters() []string {
	configuration := a.router.environment.Config()
	getDistance := func(voter string) time.Duration {
		region := configuration.FindNode(voter).Region
		switch {
		case voter == a.lastVoter:
			return -2
		case region == a.router.region:
			return -1
		}
		for _, group := range a.router.groups {
			if group.region == region && group.leader != "" {
				return group.flow.RoundTrip()
			}
		}
		return math.MaxInt64
	}
	voters := configuration.ListVoters()
	slices.SortStableFunc(voters, func(x, y string) int { return cmp.Compare(getDistance(x), getDistance(y)) })
	return voters
}

func (a *adminRelay) sendCall(call *adminCall) {
	message := a.selectMessage(call)
	if message == nil {
		return
	}
	if call.sentAt = a.router.now; call.probeID != 0 {
		a.sendProbes(call)
	}
	if call.probeID != 0 {
		return
	}
	a.router.environment.Send(&peerpb.Envelope{
		To:      call.recipients[call.attemptCount%len(call.recipients)],
		ToRole:  call.role,
		ToGroup: call.group,
		Body:    &peerpb.Envelope_AdminCall{AdminCall: message},
	})
	call.attemptCount++
}

func (a *adminRelay) decayQueryCounts() {
	previousCounts := a.queryCounts
	if len(previousCounts) == 0 {
		return
	}
	a.queryCounts = map[queryKey]int{}
	for _, call := range a.calls {
		a.countQuery(call.connection, call.message.Request)
	}
	for key, count := range previousCounts {
		if remainder := min(count, maxQueriesPerNode) - queriesPerTick; remainder > a.queryCounts[key] {
			a.queryCounts[key] = remainder
		}
	}
}

func (a *adminRelay) tick() {
	a.decayQueryCounts()
	now := a.router.now
	a.calls = slices.DeleteFunc(a.calls, func(call *adminCall) bool {
		if response := a.resolveDeletion(call); response != nil {
			call.finish(response)
			return true
		}
		if now.Sub(call.startedAt) >= call.timeout {
			call.finish(call.describeTimeout())
			return true
		}
		if now.Sub(call.sentAt) >= adminRetryInterval && !call.connection.isClosed && call.withheldResponse == nil {
			a.sendCall(call)
		}
		return false
	})
}

func (a *adminRelay) handleReply(from string, reply *peerpb.AdminReply) {
	// The client may use a namespace as soon as it sees the reply that created it.
	a.router.acceptDirectory(reply.GetResponse().GetAdmin().GetDirectory())
	index := slices.IndexFunc(a.calls, func(call *adminCall) bool {
		return call.message.Id == reply.GetId() || call.probeID != 0 && call.probeID == reply.GetId()
	})
	if index < 0 || a.calls[index].withheldResponse != nil {
		return
	}
	call := a.calls[index]
	response, isValid := call.expandDelta(reply, a.router.Directory())
	if !isValid {
		return
	}
	if reply.DirectoryDelta != nil {
		a.router.acceptDirectory(response.Admin.Directory)
		reply = &peerpb.AdminReply{Id: reply.Id, Response: response}
	}
	if call.probeID == reply.Id {
		response = a.handleProbeReply(call, from, reply.Response.GetAdmin().GetNodeStatus())
	} else {
		response = a.handleMemberReply(call, from, reply)
	}
	if response != nil {
		a.finishCall(index, response)
	}
}

// handleMemberReply returns the response to call, or nil if the call continues.
func (a *adminRelay) handleMemberReply(call *adminCall, member string, reply *peerpb.AdminReply) *meridianv1.Response {
	if call.role == meridianv1.Role_ROLE_VOTER && call.request.Node == "" {
		a.lastVoter = member
	}
	switch status := reply.Response.GetStatus(); {
	case reply.Response == nil:
		return &meridianv1.Response{Admin: &meridianv1.AdminResponse{Ticket: reply.Ticket}}
	case status == meridianv1.Status_STATUS_UNAVAILABLE: // Another copy may have taken effect.
	case status != meridianv1.Status_STATUS_OK && call.request.Ticket != 0:
		rejection := reply.Response.CloneVT()
		rejection.Admin = &meridianv1.AdminResponse{Ticket: call.request.Ticket}
		if status == meridianv1.Status_STATUS_RETRY { // Repeating the same ticket would never succeed.
			rejection.Status, rejection.Admin.TicketExpired = meridianv1.Status_STATUS_FAILED_PRECONDITION, true
		}
		return rejection
	case call.isAbortableDeletion(reply.Response):
		call.withheldResponse = reply.Response
		return nil
	}
	return reply.Response
}

// handleCall answers a call from another gateway.
func (a *adminRelay) handleCall(call *peerpb.AdminCall) {
	reply := &peerpb.AdminReply{Id: call.GetId(), Response: a.router.answerAdminRequest(call.GetRequest())}
	a.router.environment.Send(&peerpb.Envelope{
		To:     call.GetGateway(),
		ToRole: meridianv1.Role_ROLE_GATEWAY,
		Body:   &peerpb.Envelope_AdminReply{AdminReply: reply},
	})
}

// finish answers the client with a copy of response, which may be shared.
func (c *adminCall) finish(response *meridianv1.Response) {
	response = c.selectPage(response)
	response.Id = c.requestID
	if finishAdmin := c.connection.options.FinishAdmin; finishAdmin != nil {
		finishAdmin(c.request, response)
	}
	c.sendResponse(response)
}
