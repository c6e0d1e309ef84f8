package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/api/meridian/v1/meridianv1connect"
	"github.com/cinderholt/meridian/internal/cli/backup"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
)

func TestDirectoryAboveTheFrameLimit(t *testing.T) {
	region := strings.Repeat("r", 54)
	c := startCluster(t, devcluster.Options{Regions: []string{region}, EditConfig: func(cfg *config.Config) {
		for index := len(cfg.Namespaces); index < protocol.MaxNamespacesPerPage; index++ {
			cfg.Namespaces = append(cfg.Namespaces, config.Namespace{Name: fmt.Sprintf("book-%058d", index), Group: region, FailoverRegions: []string{region}})
		}
	}})
	cli, backupPath := c.newCLI(region), filepath.Join(t.TempDir(), "backup")
	cli.runCommand("namespace", "create", "last")
	creation := []string{"namespace", "create", "--skip-existing", "last"}
	for index := range 4 * protocol.MaxNamespacesPerCreation {
		creation = append(creation, fmt.Sprintf("bulk-%058d", index))
	}
	require.Contains(t, cli.runCommand(creation...), "namespaces created: 1024; already present: 1")
	require.Equal(t, protocol.MaxNamespacesPerPage+1025, strings.Count(cli.runCommand("namespace", "list"), " serving"))
	require.Contains(t, cli.runCommand("status"), "These are 100 of 5121 namespaces")
	cli.runCommand("backup", backupPath)
	saved, err := backup.Read(backupPath, devcluster.ClusterName)
	require.NoError(t, err)
	require.Greater(t, saved.SizeVT(), protocol.MaxFrameSize)
	require.NotNil(t, directory.FindNamespace(saved, "last"))
	_, err = backup.Read(backupPath, "another-cluster")
	require.ErrorContains(t, err, "differs")

	service := meridianv1connect.NewLockServiceClient(c.newAPIClient(region), c.getSettings(region).HTTPURL)
	response, err := service.Admin(c.ctx, &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_GetDirectory{GetDirectory: &meridianv1.GetDirectory{}}})
	require.NoError(t, err)
	require.NotNil(t, directory.FindNamespace(response.Directory, "last"))
}
