package simulation

import (
	"context"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
)

// statusSnapshot is a clusterstatus.Source that answers from one instant, so the order of a report's goroutines has no effect.
type statusSnapshot struct {
	directory *meridianv1.Directory
	// statuses starts with that of the gateway which the report uses.
	statuses []*meridianv1.NodeStatus
}

func (snapshot statusSnapshot) Admin(_ context.Context, request *meridianv1.AdminRequest) (*meridianv1.AdminResponse, error) {
	if request.GetGetDirectory() != nil {
		return &meridianv1.AdminResponse{Directory: snapshot.directory}, nil
	}
	for _, status := range snapshot.statuses {
		if request.Node == "" || request.Node == status.Node && request.Role == status.Role && request.Group == status.Group {
			return &meridianv1.AdminResponse{NodeStatus: status}, nil
		}
	}
	return nil, clientcore.ErrUnavailable
}

// buildStatusReport is `meridian status`. Every running role must be reachable.
func (s *simulation) buildStatusReport() *clusterstatus.Report {
	snapshot := statusSnapshot{directory: s.directory, statuses: []*meridianv1.NodeStatus{s.queryNodeStatus("", roleGateway, "")}}
	for _, n := range s.nodes {
		for _, r := range n.roles {
			if r != nil {
				snapshot.statuses = append(snapshot.statuses, s.queryNodeStatus(n.Name, r.kind, r.groupName))
			}
		}
	}
	report, err := clusterstatus.BuildReport(context.Background(), snapshot)
	s.requireNoError(err)
	return report
}

func (s *simulation) queryNodeStatus(nodeName string, kind meridianv1.Role, groupName string) (status *meridianv1.NodeStatus) {
	action := &meridianv1.AdminRequest_GetNodeStatus{GetNodeStatus: &meridianv1.GetNodeStatus{}}
	request := &meridianv1.AdminRequest{Node: nodeName, Role: kind, Group: groupName, Action: action}
	s.operator.runStep(func() {
		s.operator.sendQuery(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_ADMIN, Admin: request}, func(query *clientcore.Query, err error) {
			s.requireNoError(err)
			status = query.Admin.GetNodeStatus()
		})
	})
	s.waitForCondition("the node reports its status", func() bool { return status != nil })
	return status
}
