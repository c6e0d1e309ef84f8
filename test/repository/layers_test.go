// Package repository_test checks the structure of the sources and the documents.
package repository_test

import (
	"go/parser"
	"go/token"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const modulePrefix = "github.com/cinderholt/meridian/"

// layers lists directory trees from the lowest layer to the highest. Outside its
// tests, a package imports only from its own tree and from lower layers.
var layers = [][]string{
	{"api", "fence", "internal/atomicfile", "internal/clock", "internal/datagram", "internal/descriptors", "internal/invariant", "internal/poll", "internal/vfs"},
	{"internal/backup", "internal/hostprocess", "internal/nonblocking", "internal/peerpb", "internal/pki", "internal/protocol", "internal/supervisor"},
	{"internal/clientcore", "internal/config", "internal/multiplexer", "internal/prefixlog", "internal/storage"},
	{"internal/gatewaylink", "internal/redundancy", "internal/relay"},
	{"client", "internal/access", "internal/actor", "internal/agent", "internal/transport"},
	{"internal/directory", "internal/flowcontrol", "internal/quorum", "internal/replication"},
	{"internal/acceptor", "internal/electionset"},
	{"internal/clusterstatus", "internal/delegation", "internal/lockstate"},
	{"internal/global", "internal/regional", "internal/routing"},
	{"internal/gateway", "internal/metrics"},
	{"internal/lockservice", "internal/webui"},
	{"internal/httpapi"},
	{"internal/server", "internal/wanproxy"},
	{"internal/devcluster"},
	{"internal/cli"},
	{"cmd", "internal/floodtest", "internal/polltest", "internal/postgrestest"},
	{"examples", "test"},
	{"bench"},
}

// deterministicTrees run in the simulator, so they must not import operatingSystemPackages.
var (
	deterministicTrees = []string{
		"internal/acceptor", "internal/clientcore", "internal/delegation", "internal/directory", "internal/electionset", "internal/flowcontrol", "internal/global", "internal/lockstate",
		"internal/multiplexer", "internal/prefixlog", "internal/quorum", "internal/redundancy", "internal/regional", "internal/relay", "internal/replication", "internal/routing", "internal/storage",
	}
	operatingSystemPackages = []string{
		"crypto/rand", "net", "os", "syscall", "golang.org/x/sys/unix", modulePrefix + "internal/atomicfile",
		modulePrefix + "internal/nonblocking", modulePrefix + "internal/poll", modulePrefix + "internal/transport",
	}
)

func TestImportsPointToLowerLayers(t *testing.T) {
	for filePath, source := range readFiles(t, ".go") {
		if strings.HasSuffix(filePath, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), filePath, source, parser.ImportsOnly)
		require.NoError(t, err)
		tree, layerIndex := findLayer(t, path.Dir(filePath))
		for _, spec := range file.Imports {
			importPath := strings.Trim(spec.Path.Value, `"`)
			if slices.Contains(deterministicTrees, tree) {
				assert.NotContains(t, operatingSystemPackages, importPath, "%s must be deterministic", filePath)
			}
			if directory, isLocal := strings.CutPrefix(importPath, modulePrefix); isLocal {
				importedTree, importedIndex := findLayer(t, directory)
				assert.True(t, importedTree == tree || importedIndex < layerIndex,
					"%s (layer %d) must not import %s (layer %d)", filePath, layerIndex, directory, importedIndex)
			}
		}
	}
}

func findLayer(t *testing.T, directory string) (tree string, layerIndex int) {
	for layerIndex, trees := range layers {
		for _, tree := range trees {
			if strings.HasPrefix(directory+"/", tree+"/") {
				return tree, layerIndex
			}
		}
	}
	t.Fatalf("package %s is missing from layers", directory)
	return "", 0
}
