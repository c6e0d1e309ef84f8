package metrics

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestLargeGroupHasBoundedSeries(t *testing.T) {
	leader := &meridianv1.ConsensusStatus{State: "leader", Leader: "a-1"}
	replica := &meridianv1.NodeStatus{Role: meridianv1.Role_ROLE_REPLICA, Group: "a", Consensus: leader}
	sample := &Sample{Roles: []*meridianv1.NodeStatus{replica, {Role: meridianv1.Role_ROLE_VOTER, Consensus: leader}}, Directory: &meridianv1.Directory{}}
	for index := range 20_000 {
		name := fmt.Sprint("n", index)
		replica.Namespaces = append(replica.Namespaces, &meridianv1.NamespaceStatus{Name: name, Serving: true, LockCount: 1, RequestsPerSecond: uint32(index)})
		sample.Directory.Namespaces = append(sample.Directory.Namespaces, &meridianv1.Namespace{Name: name, Group: "a"})
	}
	scraped := scrapeSample(t, sample)
	require.Less(t, strings.Count(scraped, "namespace="), 6*maxBusiestCount)
	require.Contains(t, scraped, `meridian_namespace_info{group="a",namespace="(a)"`)
	require.Contains(t, scraped, `meridian_namespace_serving{group="a",namespace="(a)"} 1`)
	require.Contains(t, scraped, `meridian_namespace_locks{group="a",namespace="n19999"} 1`)
	require.Contains(t, scraped, fmt.Sprintf(`meridian_namespace_locks{group="a",namespace="(a)"} %d`, 20_000-maxBusiestCount))

	replica.Namespaces[0].Serving = false
	require.Contains(t, scrapeSample(t, sample), `meridian_namespace_serving{group="a",namespace="(a)"} 0`)
}
