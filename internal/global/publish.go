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
	publication.pushed = publication.directory
	for _, node := range v.environment.Config().Nodes {
		if v.leader == nil && node.Region != v.environment.Node().Region {
			continue
		}
		if node.IsReplica() {
			v.sendDirectory(node.Name, meridianv1.Role_ROLE_REPLICA, actor.AllGroups)
		}
		if node.IsGateway() {
			v.sendDirectory(node.Name, meridianv1.Role_ROLE_GATEWAY, "")
		}
	}
}

func (v *Voter) sendDirectory(node string, role meridianv1.Role, group string) {
	v.environment.Send(&peerpb.Envelope{
		To: node, ToRole: role, ToGroup: group, Lane: peerpb.Lane_LANE_DATA, Body: &peerpb.Envelope_Directory{Directory: v.publication.directory},
	})
}

func (v *Voter) answerDirectoryQuery(envelope *peerpb.Envelope, query *peerpb.DirectoryQuery) {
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
		v.readDirectory(func() { sendConfirmation(directory.NewConfirmation(query, v.Directory())) })
	case directory.IsUnknownTo(v.publication.directory, query):
		v.sendDirectory(envelope.From, envelope.FromRole, envelope.FromGroup)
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
