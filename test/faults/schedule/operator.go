package schedule

import (
	"context"
	"maps"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/retry"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/test/faults/workload"
)

// An action returns once its move has started, so other faults interrupt the move.
var operatorActions = []fault{(*injection).moveNamespace, (*injection).moveNamespace, (*injection).changePolicy}

var (
	// LongPolicies lists the policies whose lease has the delegation duration.
	LongPolicies = []meridianv1.Policy{meridianv1.Policy_POLICY_ANY_PEER, meridianv1.Policy_POLICY_MAJORITY, meridianv1.Policy_POLICY_PINNED}
	// Policies lists every lease policy.
	Policies = append([]meridianv1.Policy{meridianv1.Policy_POLICY_FAST}, LongPolicies...)
	// MostlyFastPolicies has fast four times as often as majority.
	MostlyFastPolicies = append(slices.Repeat(Policies[:1], 4), meridianv1.Policy_POLICY_MAJORITY)
)

func (i *injection) drawNamespace() string {
	return workload.DrawElement(i.random, i.Cluster.Config().Namespaces).Name
}

func (i *injection) moveNamespace(ctx context.Context) error {
	move := &meridianv1.MoveNamespace{Name: i.drawNamespace(), Group: i.drawGroupName()}
	i.logFault("move namespace %s to group %s", move.Name, move.Group)
	return i.startMove(ctx, move)
}

func (i *injection) changePolicy(ctx context.Context) error {
	policies := Policies
	if i.PrefersFastPolicy {
		policies = MostlyFastPolicies
	}
	move := &meridianv1.MoveNamespace{Name: i.drawNamespace(), Policy: workload.DrawElement(i.random, policies)}
	i.logFault("set the policy of namespace %s to %s", move.Name, protocol.FormatPolicy(move.Policy))
	return i.startMove(ctx, move)
}

// reduceMaxTTL gives a namespace with long TTLs the default maximum for a while, which is below its sessions' TTLs.
func (i *injection) reduceMaxTTL(ctx context.Context) error {
	name := workload.DrawElement(i.random, slices.Sorted(maps.Keys(i.LongTTLs)))
	i.logFault("reduce the maximum TTL of namespace %s", name)
	_ = i.startMove(ctx, &meridianv1.MoveNamespace{Name: name, MaxTtlMs: new(uint32)}) // A failed request may take effect too.
	retry.Sleep(ctx, i.drawOutage())
	return i.completeMove(ctx, &meridianv1.MoveNamespace{Name: name, MaxTtlMs: new(clock.ToMilliseconds(i.LongTTLs[name]))})
}

// waitForLongTTL keeps the maximum TTLs long for most of a run.
func (i *injection) waitForLongTTL(ctx context.Context) error {
	retry.Sleep(ctx, 6*i.getDelegationDuration())
	return errSkipped
}

func (i *injection) startMove(ctx context.Context, move *meridianv1.MoveNamespace) error {
	_, err := sendAdminRequest(ctx, i.Cluster, i.drawRegion(), &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_MoveNamespace{MoveNamespace: move}})
	return wrapSkipped(err)
}

func getDirectory(ctx context.Context, cluster *devcluster.Cluster, region string, request *meridianv1.GetDirectory) (*meridianv1.Directory, error) {
	response, err := sendAdminRequest(ctx, cluster, region, &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_GetDirectory{GetDirectory: request}})
	return response.GetDirectory(), err
}

func sendAdminRequest(ctx context.Context, cluster *devcluster.Cluster, region string, request *meridianv1.AdminRequest) (*meridianv1.AdminResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	connection, err := cluster.Connect(ctx, region)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	return connection.Admin(ctx, request)
}
