package result

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWorkerSpreadSortsEachMeasureSeparately(t *testing.T) {
	var workers []Worker
	for index := range 20 {
		workers = append(workers, Worker{
			Regions: []string{"east"}, Index: index, Host: fmt.Sprint("host-", index),
			Setup: Setup{Connections: time.Duration(index+1) * time.Second}, LocalAcquire: Percentiles{P99: float64(20 - index)},
		})
	}
	var text strings.Builder
	writeWorkerSpread(&text, workers)
	require.Contains(t, text.String(), "connections open, s\t10.00\t18.00\t20.00\teast 19 on host-19\n")
	require.Contains(t, text.String(), "local acquire p99, ms\t10.00\t18.00\t20.00\teast 0 on host-0\n")

	text.Reset()
	writeWorkerSpread(&text, workers[:1])
	require.Empty(t, text.String())
}
