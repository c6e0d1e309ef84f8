package replication

import (
	"fmt"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// IsAttested reports whether an operator has recently told this member that node is stopped.
func (m *Member) IsAttested(node string) bool {
	return m.recovery.IsAttested(node, m.environment.Now())
}

// GetAttestationCount returns how often IsAttested has become true for some node.
func (m *Member) GetAttestationCount() uint64 { return m.attestationCount }

func (m *Member) areAttested(nodes []string) bool {
	return !slices.ContainsFunc(nodes, func(node string) bool { return !m.IsAttested(node) })
}

func (m *Member) listSubjectNodes(attestation *peerpb.AdminCall) []string {
	if attestation.Request.GetAttestDiskCurrent() != nil {
		return []string{m.environment.Node().Name}
	}
	return attestation.Request.GetAttestStopped().GetNodes()
}

func (m *Member) attestStopped(call *peerpb.AdminCall) {
	nodes := m.listSubjectNodes(call)
	if !m.areAttested(nodes) {
		m.attestationCount++
	}
	m.recovery.AttestStopped(nodes, m.environment.Now())
	m.environment.Logger().Warn("an operator attested that no unreachable process of these nodes runs", "nodes", nodes)
	m.ReplyToAdminCall(call, &meridianv1.Response{})
}

// answerExpiredAttestation never answers with RETRY: a new ticket could outlast the time that the attestation covers.
func (m *Member) answerExpiredAttestation(call *peerpb.AdminCall) {
	response := &meridianv1.Response{}
	if !m.areAttested(m.listSubjectNodes(call)) {
		response.Status = meridianv1.Status_STATUS_FAILED_PRECONDITION
		response.Message = fmt.Sprintf("the request expired or %s restarted, so the attestation is not in effect there", m.environment.Node().Name)
	}
	m.ReplyToAdminCall(call, response)
}
