package routing

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
)

func TestManyGatewaysShareTheRegionsWriteWindow(t *testing.T) {
	const addedCount = 30
	f := newFixture(t)
	reloaded := *f.config
	for i := range addedCount {
		reloaded.Nodes = append(reloaded.Nodes, config.Node{Name: fmt.Sprint("gateway-", i), Region: f.Node().Region, ClientAddress: "127.0.0.1:1"})
	}
	f.config = &reloaded

	f.connect().send(slices.Repeat([]*meridianv1.Request{newAcquire("east")}, 100_000)...)
	size := 0
	for _, batch := range f.takeBatches() {
		size += len(batch.GetBatch().Segments)
	}
	require.Greater(t, size, minWriteWindow)
	require.LessOrEqual(t, size, regionWriteWindow/addedCount+2*lightCostPerTick)
}
