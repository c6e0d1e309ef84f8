package deploy

import (
	"crypto/rand"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/cli/backup"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
)

// The names are random, because Helm stores a compressed copy of the release in one Secret.
func TestHelmRestores4096Namespaces(t *testing.T) {
	t.Parallel()
	r := &release{podRunner: podRunner{startControlPlane(t), map[string]string{}}}
	r.prepareFiles()
	saved := &meridianv1.Directory{
		Version: directory.LatestVersion, Voters: []*meridianv1.Voter{{Node: "us-east-1", Region: usEast}}, Groups: []*meridianv1.Group{{Name: usEast, Region: usEast}},
	}
	for index := range uint64(4096) {
		saved.Namespaces = append(saved.Namespaces, &meridianv1.Namespace{
			Name:  strings.ToLower(rand.Text() + rand.Text() + rand.Text())[:protocol.MaxNamespaceLength],
			Group: usEast, HomeGroup: usEast, Policy: meridianv1.Policy_POLICY_ANY_PEER, Epoch: 1, TableId: index, TokenFloor: 1 << 60, TokenLimit: 1<<60 + 1<<40,
		})
	}
	slices.SortFunc(saved.Namespaces, func(a, b *meridianv1.Namespace) int { return strings.Compare(a.Name, b.Name) })
	require.NoError(t, backup.Write(filepath.Join(r.directory, "backup"), devcluster.ClusterName, saved))
	require.Greater(t, len(readFile(t, r.directory, "backup")), 1<<20)

	r.runCommand(installCommand + " --set-file backup=backup")
	job := r.waitForPods("component=init", serverCount)[0]
	require.Contains(t, job.Spec.Containers[0].Args, "--from-backup=/etc/meridian/backup")
	runCommand(t, r.newPodCommand(job, job.Spec.Containers[0].Args))
}

func TestHelmRejectsAnEmptyBackup(t *testing.T) {
	t.Parallel()
	r := &release{podRunner: podRunner{startControlPlane(t), map[string]string{}}}
	r.prepareFiles()
	writeFile(t, filepath.Join(r.directory, "empty.backup"), "")
	r.requireRejection("backup is empty", installCommand+" --set-file backup=empty.backup")
}
