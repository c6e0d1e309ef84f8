// Package install_test checks what users get outside the checkout: the release
// archive, the importable packages and the example configuration.
package install_test

import (
	"debug/elf"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
)

const (
	modulePath = "github.com/cinderholt/meridian"
	region     = "us-east"
	lockPath   = region + "/install"
)

// shell runs programs in a temporary directory.
type shell struct {
	t           *testing.T
	directory   string
	environment []string
}

func (s *shell) runProgram(program string, arguments ...string) string {
	s.t.Helper()
	child := exec.CommandContext(s.t.Context(), program, arguments...)
	child.Dir, child.Stderr = s.directory, s.t.Output()
	child.Env = append(child.Environ(), s.environment...)
	output, err := child.Output()
	require.NoError(s.t, err, "%s", child)
	return strings.TrimSpace(string(output))
}

func (s *shell) readToken(program string, arguments ...string) int64 {
	s.t.Helper()
	token, err := strconv.ParseInt(s.runProgram(program, arguments...), 10, 64)
	require.NoError(s.t, err)
	return token
}

// startCluster runs one region from binary, and points later programs at it.
func (s *shell) startCluster(binary string) {
	cluster, err := devcluster.Start(s.t.Context(), devcluster.Options{Binary: binary, DataDirectory: s.t.TempDir(), Regions: []string{region}})
	require.NoError(s.t, err)
	s.t.Cleanup(cluster.Stop)
	settings, err := cluster.GetClientSettings(region)
	require.NoError(s.t, err)
	s.environment = append(s.environment, settings.FormatEnvironment()...)
}

func getRepositoryPath(t *testing.T, name string) string {
	path, err := filepath.Abs(filepath.Join("..", "..", name))
	require.NoError(t, err)
	return path
}

func TestReleaseArchiveGrantsLocks(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("the release script needs GNU tar and sha256sum")
	}
	s := &shell{t: t, directory: t.TempDir(), environment: []string{"VERSION=v1.2.3", "PLATFORMS=linux/" + runtime.GOARCH}}
	s.runProgram(getRepositoryPath(t, "scripts/release.sh"), ".")
	s.runProgram("sha256sum", "--check", "SHA256SUMS")
	name := "meridian-v1.2.3-linux-" + runtime.GOARCH
	s.runProgram("tar", "-xzf", name+".tar.gz")
	for _, expected := range []string{
		"LICENSE", "CHANGELOG.md", "deploy/meridian.toml", "deploy/systemd/meridian@.service", "third-party/go.etcd.io/raft/v3/LICENSE",
	} {
		require.FileExists(t, filepath.Join(s.directory, name, expected))
	}

	binary := filepath.Join(s.directory, name, "meridian")
	checkImageContext(t, filepath.Dir(binary))
	require.Contains(t, s.runProgram(binary, "version"), "meridian v1.2.3 ")
	s.startCluster(binary)
	arguments := []string{"lock", lockPath, "--", "printenv", "MERIDIAN_TOKEN"}
	firstToken := s.readToken(binary, arguments...)
	require.Greater(t, s.readToken(binary, arguments...), firstToken)
}

// checkImageContext checks what a build of the container image needs from the unpacked archive.
func checkImageContext(t *testing.T, directory string) {
	definition, err := os.ReadFile(filepath.Join(directory, "deploy/Dockerfile"))
	require.NoError(t, err)
	for _, instruction := range regexp.MustCompile(`(?m)^COPY (\S+)`).FindAllSubmatch(definition, -1) {
		_, err := os.Stat(filepath.Join(directory, string(instruction[1])))
		require.NoError(t, err)
	}
	binary, err := elf.Open(filepath.Join(directory, "meridian"))
	require.NoError(t, err)
	defer binary.Close()
	require.Nil(t, binary.Section(".interp"), "the image has no dynamic loader")
}

func TestAnotherModuleLinksNoServerCode(t *testing.T) {
	t.Parallel()
	// The repository's own build has already downloaded and verified every module.
	s := &shell{t: t, directory: t.TempDir(), environment: []string{"GOFLAGS=-mod=mod", "GOPROXY=off", "GOWORK=off"}}
	require.NoError(t, os.CopyFS(s.directory, os.DirFS("testdata/consumer")))
	s.runProgram("cp", getRepositoryPath(t, "go.mod"), getRepositoryPath(t, "go.sum"), ".")
	s.runProgram("go", "mod", "edit", "-module=example.com/consumer", "-require="+modulePath+"@v0.0.0",
		"-replace="+modulePath+"="+getRepositoryPath(t, "."))

	dependencies := s.runProgram("go", "list", "-deps", "-f", "{{if and .DepOnly (not .Standard)}}{{.ImportPath}}{{end}}")
	require.Contains(t, dependencies, modulePath+"/fence")
	const allowedPackages = `^(` + modulePath + `/(client|fence|api/meridian/v1|internal/(client/(clientcore|gatewaylink)|platform/(clock|cpucache|hostprocess|netio|pki)|protocol(/prefixlog|/multipath)?))` +
		`|(google.golang.org/protobuf|github.com/planetscale/vtprotobuf|golang.org/x/sys)(/.*)?)$`
	for dependency := range strings.FieldsSeq(dependencies) {
		require.Regexp(t, allowedPackages, dependency, "client and fence must not link the server, Raft or a database driver")
	}

	s.runProgram("go", "build", "-o", "consumer")
	binary, err := devcluster.BuildBinary(t.Context(), t.TempDir())
	require.NoError(t, err)
	s.startCluster(binary)
	require.Positive(t, s.readToken("./consumer", lockPath))
}

func TestExampleConfigurationHasFiveRegions(t *testing.T) {
	example, err := config.Load(getRepositoryPath(t, "deploy/meridian.toml"))
	require.NoError(t, err)
	for _, name := range devcluster.ListDefaultRegions() {
		require.Len(t, example.SelectNodes(func(node *config.Node) bool { return node.Group == name && node.IsGateway() }), 5)
		require.Len(t, example.SelectNodes(func(node *config.Node) bool { return node.Region == name && node.Voter }), 3)
	}
	require.Len(t, example.SelectNodes(func(node *config.Node) bool { return node.Witness }), 2)
}
