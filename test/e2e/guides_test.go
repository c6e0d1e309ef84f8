package e2e

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"text/template"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/fence/pgfence"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/testutil/postgrestest"
)

func readGuideBlocks(t *testing.T, guide, language string) (blocks []string) {
	pattern := regexp.MustCompile("(?s)```" + language + "\n(.*?)```")
	for _, match := range pattern.FindAllStringSubmatch(string(readFile(t, "../../docs/guides/"+guide+".md")), -1) {
		blocks = append(blocks, match[1])
	}
	require.NotEmpty(t, blocks)
	return blocks
}

// runGuideScript returns the output of script, every command of which must succeed.
func (c *testCluster) runGuideScript(directory, script string) string {
	runner := c.newCLI(usEast)
	runner.environment = append(runner.environment, "PATH="+filepath.Dir(meridianBinary)+":"+os.Getenv("PATH"))
	shell := runner.startBinary("bash", "-exc", `cd "$0"; `+script, directory)
	shell.requireExit(0)
	return shell.stdout.String()
}

func TestBatchJobGuide(t *testing.T) {
	c, directory := startCluster(t, devcluster.Options{Regions: oneRegion}), t.TempDir()
	for _, job := range []string{"settle", "report", "import", "audit"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, job+".sh"), []byte("#!/bin/sh\necho ran "+job+` "$@"`+"\n"), 0o700))
	}
	script := strings.Replace(strings.Join(readGuideBlocks(t, "batch-jobs", "sh"), ""), "0 2 * * *", "", 1)
	require.Equal(t, []string{"ran settle", "ran report", "ran import --worker 0", "ran audit", "ran settle", "ran settle"},
		regexp.MustCompile("(?m)^ran .*").FindAllString(c.runGuideScript(directory, script), -1))
}

// A matcher with the guide's code freezes inside a fenced transaction.
func TestOrderBookGuide(t *testing.T) {
	c, directory := startCluster(t, devcluster.Options{Regions: threeRegions}), t.TempDir()
	var source bytes.Buffer
	require.NoError(t, template.Must(template.ParseFiles("testdata/guide/matcher.go.tmpl")).Execute(&source, readGuideBlocks(t, "order-books", "go")))
	binary := filepath.Join(directory, "matcher")
	require.NoError(t, os.WriteFile(binary+".go", source.Bytes(), 0o600))
	output, err := exec.CommandContext(c.ctx, "go", "build", "-o", binary, binary+".go").CombinedOutput()
	require.NoError(t, err, "%s", output)

	databaseURL := postgrestest.StartForTest(t).URL
	database, err := pgx.Connect(c.ctx, databaseURL)
	require.NoError(t, err)
	defer database.Close(c.ctx)
	require.NoError(t, pgfence.CreateTable(c.ctx, database))
	_, err = database.Exec(c.ctx, `CREATE TABLE trades (id bigserial, book text, label text, token bigint,
		idle_timeout interval DEFAULT current_setting('idle_in_transaction_session_timeout')::interval)`)
	require.NoError(t, err)
	waitForCount := func(expected int, query string) {
		waitUntil(t, func(t *assert.CollectT) {
			var count int
			require.NoError(t, database.QueryRow(c.ctx, query).Scan(&count))
			assert.Equal(t, expected, count, query)
		})
	}

	c.runGuideScript(directory, readGuideBlocks(t, "order-books", "sh")[0])
	first := c.newCLI(usEast).startBinary(binary, "first", databaseURL)
	waitForCount(3, "SELECT count(DISTINCT book) FROM trades")
	first.sendSignal(syscall.SIGUSR1)
	first.waitForLine("freezing")
	c.newCLI(usEast).startBinary(binary, "second", databaseURL)
	waitForCount(3, "SELECT count(DISTINCT book) FROM trades WHERE label = 'second'")
	waitForCount(0, "SELECT count(*) FROM trades AS earlier JOIN trades AS later USING (book) WHERE earlier.id < later.id AND earlier.token > later.token")
	// The guide promises a new leader after 4.3 s.
	waitForCount(0, "SELECT count(*) FROM trades WHERE idle_timeout NOT BETWEEN '1 ms' AND '4 s'")
}
