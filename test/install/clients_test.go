package install_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/test/conformance/drivertest"
)

func TestPythonClientInstallsFromGit(t *testing.T) {
	t.Parallel()
	drivertest.RequireTools(t, "python")
	s := &shell{t: t, directory: t.TempDir()}
	s.runProgram("python3", "-m", "venv", ".")
	s.runProgram("bin/pip", "install", "--quiet", "git+"+createRepository(t)+"#subdirectory=clients/python")
	s.requireGrant("bin/python", getRepositoryPath(t, "test/install/testdata/consumer.py"))
}

func TestJavaClientBuildsFromGit(t *testing.T) {
	t.Parallel()
	drivertest.RequireTools(t, "java")
	s := &shell{t: t, directory: t.TempDir(), environment: []string{"MAVEN_OPTS=-XX:TieredStopAtLevel=1 " + os.Getenv("MAVEN_OPTS")}}
	s.runProgram("git", "clone", "--quiet", "--depth=1", createRepository(t), "checkout")
	s.runProgram("mvn", "--quiet", "--batch-mode", "--file=checkout/clients/java", "-Dmaven.test.skip", "package",
		"dependency:copy-dependencies", "-DincludeScope=runtime", "-DoutputDirectory="+s.directory)
	s.runProgram("sh", "-c", "cp checkout/clients/java/target/*.jar . && rm -rf checkout")
	s.requireGrant("java", "-cp", "*", getRepositoryPath(t, "test/install/testdata/Consumer.java"))
}

// createRepository commits the working tree to a new repository, so that the tests also run in a source archive
// or a shallow clone. With git 2.39, pip's partial clone of a shallow repository starts nested fetches without end.
func createRepository(t *testing.T) (url string) {
	s := &shell{t: t, directory: t.TempDir(), environment: []string{"GIT_CONFIG_GLOBAL=" + os.DevNull}}
	s.runProgram("git", "init", "--quiet", "--initial-branch=main")
	s.runProgram("git", "--git-dir=.git", "--work-tree="+getRepositoryPath(t, "."), "add", "--all")
	s.runProgram("git", "-c", "user.name=test", "-c", "user.email=test@example.com", "commit", "--quiet", "--message=Sources")
	return "file://" + s.directory
}

// requireGrant runs a program that prints the token of the lock in its last argument.
func (s *shell) requireGrant(program string, arguments ...string) {
	binary, err := devcluster.BuildBinary(s.t.Context(), s.t.TempDir())
	require.NoError(s.t, err)
	s.startCluster(binary)
	require.Positive(s.t, s.readToken(program, append(arguments, lockPath)...))
}
