package deploy

import (
	"crypto/rand"
	"fmt"
	"os/exec"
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

// writeBackup uses random names, because Helm stores a compressed copy of the release in one Secret.
func (r *release) writeBackup(namespaceCount uint64) {
	saved := &meridianv1.Directory{
		Version: directory.LatestVersion, Voters: []*meridianv1.Voter{{Node: "us-east-1", Region: usEast}}, Groups: []*meridianv1.Group{{Name: usEast, Region: usEast}},
	}
	for index := range namespaceCount {
		saved.Namespaces = append(saved.Namespaces, &meridianv1.Namespace{
			Name:  strings.ToLower(rand.Text() + rand.Text() + rand.Text())[:protocol.MaxNamespaceLength],
			Group: usEast, HomeGroup: usEast, Policy: meridianv1.Policy_POLICY_ANY_PEER, Epoch: 1, TableId: index, TokenFloor: 1 << 60, TokenLimit: 1<<60 + 1<<40,
		})
	}
	slices.SortFunc(saved.Namespaces, func(a, b *meridianv1.Namespace) int { return strings.Compare(a.Name, b.Name) })
	require.NoError(r.t, backup.Write(filepath.Join(r.directory, "directory.backup"), devcluster.ClusterName, saved))
	require.Greater(r.t, len(readFile(r.t, r.directory, "directory.backup")), 1<<20)
}

func (r *release) restoreFirstNode(flags string) {
	r.runCommand(installCommand + " " + flags)
	job := r.waitForPods("component=init", serverCount)[0]
	require.Contains(r.t, job.Spec.Containers[0].Args, "--from-backup=/etc/meridian/backup")
	runCommand(r.t, r.newPodCommand(job, job.Spec.Containers[0].Args))
}

func TestHelmRestores4096Namespaces(t *testing.T) {
	t.Parallel()
	r := &release{podRunner: podRunner{startControlPlane(t), map[string]string{}}}
	r.prepareFiles()
	r.writeBackup(4096)
	r.restoreFirstNode("--set-file backup=directory.backup")
}

func TestHelmRestoresALargeBackupFromConfigMaps(t *testing.T) {
	t.Parallel()
	r := &release{podRunner: podRunner{startControlPlane(t), map[string]string{}}}
	r.prepareFiles()
	r.writeBackup(protocol.MaxNamespaceCount / 4)
	split := exec.CommandContext(t.Context(), "split", strings.Fields("-d -a 3 -b 1000000 directory.backup us-east-backup-")...)
	split.Dir = r.directory
	runCommand(t, split)
	parts, err := filepath.Glob(filepath.Join(r.directory, "us-east-backup-*"))
	require.NoError(t, err)
	for _, part := range parts {
		r.runCommand(fmt.Sprintf("kubectl create configmap %s --from-file part=%s", filepath.Base(part), part))
	}
	r.requireRejection("backupPartCount", installCommand+" --set backupPartCount=0")
	r.requireRejection("exclude each other", installCommand+" --set backupPartCount=1,backup=text")
	r.requireRejection("need initialize=cluster", installCommand+" --set backupPartCount=1,initialize=first-cluster")
	r.restoreFirstNode(fmt.Sprint("--set backupPartCount=", len(parts)))
}

func TestHelmRejectsAnEmptyBackup(t *testing.T) {
	t.Parallel()
	r := &release{podRunner: podRunner{startControlPlane(t), map[string]string{}}}
	r.prepareFiles()
	writeFile(t, filepath.Join(r.directory, "empty.backup"), "")
	r.requireRejection("backup is empty", installCommand+" --set-file backup=empty.backup")
}
