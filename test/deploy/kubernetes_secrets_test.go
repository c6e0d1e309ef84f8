package deploy

import (
	"path/filepath"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// checkPodsMountOnlyTheirKeys covers every volume of a pod, whichever container mounts it.
func (r *release) checkPodsMountOnlyTheirKeys() {
	for _, server := range r.pods {
		var keyNames []string
		directories := r.mountVolumes(server)
		for _, directory := range directories {
			paths, err := filepath.Glob(filepath.Join(directory, "*.key"))
			require.NoError(r.t, err)
			for _, path := range paths {
				keyNames = append(keyNames, filepath.Base(path))
			}
		}
		require.Equal(r.t, []string{server.Spec.Hostname + ".key"}, keyNames)
		for _, mount := range server.Spec.Containers[0].VolumeMounts {
			require.NoFileExists(r.t, filepath.Join(directories[mount.Name], "token"))
		}
	}
}

// checkSecretUpdate checks that a change of one node's Secret reaches the servers without a restart.
func (r *release) checkSecretUpdate() {
	writeFile(r.t, filepath.Join(r.directory, "patch.json"), `{"stringData": {"revoked.txt": "0A"}}`)
	r.runCommand("kubectl patch secret us-east-certs-2 --patch-file patch.json")
	r.mountVolumes(r.pods[1])
	for _, server := range r.processes {
		waitUntil(r.t, func(t *assert.CollectT) {
			require.Contains(t, readFile(t, server.logPath), "loaded the revocation list")
		})
	}
}
