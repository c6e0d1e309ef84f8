package regional

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSuccessorsAreOrderedBySpeedButNotByNoise(t *testing.T) {
	var order successorOrder
	followers := []string{"a", "b", "c", "d"}
	order.updateOrder(followers, map[string]float64{"b": 3, "c": 1.1, "d": 1})
	require.Equal(t, []string{"d", "c", "b", "a"}, order.nodes, "a follower without a measurement is last")

	order.updateOrder(followers, map[string]float64{"b": 3, "c": 1.1, "d": 50})
	require.Equal(t, []string{"d", "c", "b", "a"}, order.nodes, "one stall")

	for range 5 {
		order.updateOrder(followers[1:], map[string]float64{"b": 3, "c": 1.1, "d": 50})
	}
	require.Equal(t, []string{"c", "b", "d"}, order.nodes)
}
