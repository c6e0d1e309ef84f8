// Package clustertest supports tests that start server processes.
package clustertest

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// CreateDataDirectory returns a directory that is deleted unless t fails.
func CreateDataDirectory(t *testing.T) string {
	dataDirectory, err := os.MkdirTemp("", "meridian-test") //nolint:usetesting // t.TempDir would delete the logs of a failure.
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("the cluster's logs and disks are in", dataDirectory)
		} else {
			require.NoError(t, os.RemoveAll(dataDirectory))
		}
	})
	return dataDirectory
}
