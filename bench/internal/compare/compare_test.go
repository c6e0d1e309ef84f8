package compare

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSearchFindsHighestSustainedRate(t *testing.T) {
	for capacity, lowestExpected := range map[float64]float64{1: 0, 30_000: 27_000, 150_000: 140_000, 330_000: 300_000} {
		rate, err := searchHighestRate(100_000, searchStepCount, func(rate float64) (bool, error) { return rate <= capacity, nil })
		require.NoError(t, err)
		require.LessOrEqual(t, rate, capacity)
		require.GreaterOrEqual(t, rate, lowestExpected)
	}
}

func TestSearchSurvivesOneStall(t *testing.T) {
	stepCount := 0
	rate, err := searchHighestRate(10_000, searchStepCount, func(rate float64) (bool, error) {
		stepCount++
		return stepCount > 1 && rate <= 40_000, nil
	})
	require.NoError(t, err)
	require.InDelta(t, 40_000, rate, 0)
}

func TestRatioComparesMedianWithBestPeerRun(t *testing.T) {
	var outcome Outcome
	for system, values := range map[string][]float64{meridianName: {900, 100, 200}, "etcd": {10, 40}, "zookeeper": {20, 50}} {
		for _, value := range values {
			outcome.Runs = append(outcome.Runs, Run{System: system, Measurement: throughputName, Value: value}, Run{System: system, Measurement: "memory", Value: value})
			if system != "zookeeper" {
				outcome.Runs = append(outcome.Runs, Run{System: system, Measurement: sparseName, Value: value})
			}
		}
	}
	summary := outcome.Summarize()
	require.InDelta(t, 4, summary["throughput_ratio"], 0)
	require.InDelta(t, 0.05, summary["memory_ratio"], 0)
	require.Contains(t, summary, "sparse_ratio")
	require.Nil(t, summary["sparse_ratio"])
	require.Equal(t, "zookeeper has no completed run", summary["sparse_ratio_reason"])
	require.NoError(t, outcome.Err())

	outcome.Runs = append(outcome.Runs, Run{System: meridianName, Measurement: throughputName, Error: "lost a session"})
	require.Nil(t, outcome.Summarize()["throughput_ratio"])
	require.ErrorContains(t, outcome.Err(), "lost a session")
	outcome.Violations.Count = 1
	require.Nil(t, outcome.Summarize()["memory_ratio"])
}

func TestPlacementAdaptsToCPUCount(t *testing.T) {
	for list, expected := range map[string]Placement{
		"0-15,20": {[][]int{{0, 1, 2, 3}, {4, 5, 6, 7}, {8, 9, 10, 11}}, []int{12, 13, 14, 15, 20}},
		"0-7":     {[][]int{{0, 1}, {2, 3}, {4, 5}}, []int{6, 7}},
		"0,1":     {[][]int{{0, 1}, {0, 1}, {0, 1}}, []int{0, 1}},
	} {
		allowed, err := ParseCPUList(list)
		require.NoError(t, err)
		require.Equal(t, expected, planPlacement(allowed, nil, nil, 3))
	}
	for _, list := range []string{"3-1", "a", "-1", "0-5000"} {
		_, err := ParseCPUList(list)
		require.ErrorContains(t, err, list)
	}
}
