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

// layers lists packages from the lowest layer to the highest. A pattern that ends in "/..."
// is a directory tree. Outside its tests, a package imports only from its own tree and from lower layers.
var layers = [][]string{
	{"api/...", "fence", "internal/platform/asyncwriter", "internal/platform/buildinfo", "internal/platform/clock", "internal/platform/cpucache", "internal/platform/gcheadroom", "internal/platform/invariant", "internal/platform/retry", "internal/platform/vfs", "internal/platform/workcount", "internal/transport/datagram", "internal/consensus/raftlog"},
	{"fence/logfence", "fence/mysqlfence", "fence/pgfence", "fence/redisfence", "fence/s3fence", "internal/cli/backup", "internal/consensus/machines", "internal/cli/supervisor", "internal/platform/hostprocess", "internal/platform/netio", "internal/platform/pki", "internal/protocol", "internal/protocol/peerpb"},
	{"internal/client/clientcore", "internal/agent/multiplexer", "internal/config", "internal/consensus/storage", "internal/protocol/multipath", "internal/protocol/prefixlog", "internal/regional/contention", "internal/regional/grantlog", "internal/regional/lockstate/statepb"},
	{"internal/client/adminpages", "internal/client/gatewaylink", "internal/regional/grantarchive", "internal/transport/redundancy"},
	{"client", "internal/actor", "internal/agent", "internal/gateway/access", "internal/transport"},
	{"fence/servicefence", "internal/client/validityprobe", "internal/fenceexample", "internal/actor/actortest", "internal/consensus/raftadapter", "internal/consensus/recovery", "internal/peerdelay"},
	{"fence/grpcfence", "fence/httpfence", "internal/consensus/replication", "internal/directory", "internal/flowcontrol", "internal/lease/quorum", "internal/removalgate"},
	{"internal/gateway/steering", "internal/lease/acceptor", "internal/regional/electionset", "internal/regional/lockstore"},
	{"internal/regional/legacytable", "internal/regional/locktable"},
	{"internal/global/delegation", "internal/observability/clusterstatus", "internal/regional/lockstate"},
	{"internal/cli/replacement", "internal/gateway/routing", "internal/global", "internal/regional"},
	{"internal/gateway", "internal/observability/metrics"},
	{"internal/gateway/rpcadapter", "internal/observability/webui"},
	{"internal/server/httpapi"},
	{"internal/devcluster/wanproxy", "internal/server"},
	{"internal/devcluster"},
	{"client/meridiantest", "internal/pod", "internal/testserver"},
	{"internal/cli"},
	{"cmd/...", "internal/testutil/..."},
	{"clients/kubelock", "clients/otelmeridian"},
	{"clients/benchmark", "clients/kubelock/example", "clients/kubelock/managerlock", "clients/otelmeridian/example", "examples/...", "fence/s3fence/example", "scripts/...", "test/..."},
	{"bench/..."},
}

// deterministicPackages run in the simulator, so they must not import operatingSystemPackages.
var (
	deterministicPackages = []string{
		"internal/agent/multiplexer", "internal/client/clientcore",
		"internal/consensus/machines", "internal/consensus/raftadapter", "internal/consensus/recovery", "internal/consensus/replication", "internal/consensus/storage",
		"internal/directory", "internal/flowcontrol", "internal/gateway/routing", "internal/protocol/prefixlog", "internal/transport/redundancy",
		"internal/gateway/steering", "internal/peerdelay", "internal/removalgate",
		"internal/global", "internal/global/delegation", "internal/lease/acceptor", "internal/lease/quorum",
		"internal/regional", "internal/regional/contention", "internal/regional/electionset", "internal/regional/grantlog", "internal/regional/lockstate",
		"internal/regional/legacytable", "internal/regional/lockstore", "internal/regional/locktable",
	}
	operatingSystemPackages = []string{
		"crypto/rand", "net", "os", "syscall", "golang.org/x/sys/unix",
		modulePrefix + "internal/platform/netio", modulePrefix + "internal/platform/retry", modulePrefix + "internal/transport",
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
			if slices.Contains(deterministicPackages, tree) {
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
			if root, isTree := strings.CutSuffix(tree, "..."); directory == tree || isTree && strings.HasPrefix(directory+"/", root) {
				return tree, layerIndex
			}
		}
	}
	t.Fatalf("package %s is missing from layers", directory)
	return "", 0
}
