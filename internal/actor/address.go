package actor

import (
	"cmp"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// AllGroups is the Envelope.ToGroup that addresses every replica of a node with one message.
const AllGroups = "*"

// SetSender completes envelope for Environment.Send. A replica's message for a replica
// stays in its own group unless it names another.
func SetSender(envelope *peerpb.Envelope, node string, role meridianv1.Role, group string) {
	envelope.From, envelope.FromRole, envelope.FromGroup = node, role, group
	if envelope.ToRole == meridianv1.Role_ROLE_REPLICA && envelope.ToGroup == "" {
		envelope.ToGroup = group
	}
}

// IsForGroup reports whether envelope, which is for ROLE_REPLICA at node, is for its replica of group.
func IsForGroup(envelope *peerpb.Envelope, node *config.Node, group string) bool {
	return cmp.Or(envelope.ToGroup, node.Group) == group || envelope.ToGroup == AllGroups
}

// GetSenderGroup returns the group of the replica that sent envelope, or "" if cfg has no
// such replica. The result does not retain the memory of envelope.
func GetSenderGroup(cfg *config.Config, envelope *peerpb.Envelope) string {
	if node := cfg.FindNode(envelope.From); node != nil && envelope.FromRole == meridianv1.Role_ROLE_REPLICA {
		for _, group := range node.ListGroups() {
			if group == cmp.Or(envelope.FromGroup, node.Group) {
				return group
			}
		}
	}
	return ""
}
