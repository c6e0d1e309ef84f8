package global

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// publicationState has the directory that other nodes may receive from this voter.
type publicationState struct {
	// directory never ends in entries that a leader has committed for its predecessors
	// before starting its own term. After a rollback, a lost leader may have replaced them.
	directory, pushed *meridianv1.Directory
	// history has every applied directory.
	history directory.History
	// lacksDeltas has the nodes whose last query was from release 0.6.0. The upgrade does not wait for gateways.
	lacksDeltas map[string]bool
}

// publishDirectory pushes a changed directory to the replicas and gateways of
// this region or, from the leader, of every region. Receivers poll to repair loss.
func (v *Voter) publishDirectory() {
	publication := &v.publication
	if v.promises.State().HasStartedTerm(v.member.Term()) {
		publication.directory = v.Directory()
	}
	if !v.hasStartedTerm() || publication.directory == publication.pushed {
		return
	}
	delta := publication.history.BuildPush(directory.GetPosition(publication.pushed), publication.directory)
	publication.pushed = publication.directory
	for _, node := range v.environment.Config().Nodes {
		if v.leader == nil && node.Region != v.environment.Node().Region {
			continue
		}
		if node.IsReplica() {
			v.sendDirectory(node.Name, meridianv1.Role_ROLE_REPLICA, actor.AllGroups, delta)
		}
		if node.IsGateway() {
			v.sendDirectory(node.Name, meridianv1.Role_ROLE_GATEWAY, "", delta)
		}
	}
}

// sendDirectory sends the whole directory if delta is nil.
func (v *Voter) sendDirectory(node string, role meridianv1.Role, group string, delta *peerpb.DirectoryDelta) {
	envelope := &peerpb.Envelope{
		To: node, ToRole: role, ToGroup: group, Lane: peerpb.Lane_LANE_DATA, Body: &peerpb.Envelope_Directory{Directory: v.publication.directory},
	}
	if delta != nil && !v.publication.lacksDeltas[node] {
		envelope.Body = &peerpb.Envelope_DirectoryDelta{DirectoryDelta: delta}
	}
	v.environment.Send(envelope)
}

// shortenAdminReply replaces the directory in reply with a delta from the one that the gateway of call knows.
func (v *Voter) shortenAdminReply(call *peerpb.AdminCall, reply *peerpb.AdminReply) {
	admin := reply.Response.GetAdmin()
	if reply.DirectoryDelta = v.publication.history.BuildDelta(directory.GetPosition(call.KnownDirectory), admin.GetDirectory()); reply.DirectoryDelta != nil {
		admin.Directory = nil
	}
}

func (v *Voter) answerDirectoryQuery(envelope *peerpb.Envelope, query *peerpb.DirectoryQuery) {
	v.publication.lacksDeltas[envelope.From] = !query.GetAcceptsDelta()
	sendConfirmation := func(confirmation *peerpb.DirectoryConfirmation) {
		v.environment.Send(&peerpb.Envelope{
			To: envelope.From, ToRole: envelope.FromRole, ToGroup: envelope.FromGroup, Lane: peerpb.Lane_LANE_DATA,
			Body: &peerpb.Envelope_DirectoryConfirmation{DirectoryConfirmation: confirmation},
		})
	}
	switch {
	case query.GetChallenge() != nil && v.member.IsJoining():
		sendConfirmation(directory.NewAbstention(query))
	case query.GetChallenge() != nil:
		v.readDirectory(func() { sendConfirmation(v.publication.history.NewConfirmation(query, v.Directory())) })
	case directory.IsUnknownTo(v.publication.directory, query):
		v.publication.history.SendAnswer(v.environment, envelope, v.publication.directory)
	}
}

// readDirectory calls answer once Directory is linearizable, or never.
func (v *Voter) readDirectory(answer func()) {
	v.member.ReadIndex(func(confirmed bool) {
		if confirmed && v.hasStartedTerm() {
			answer()
		}
	})
}
