package config_test

import (
	_ "embed"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/config"
)

//go:embed testdata/cluster.toml
var sample string

func parseText(t *testing.T, text string) *config.Config {
	t.Helper()
	cfg, err := config.Parse([]byte(text))
	require.NoError(t, err)
	return cfg
}

func TestLoadAppliesDefaultsAndResolvesPaths(t *testing.T) {
	cfg, err := config.Load("testdata/cluster.toml")
	require.NoError(t, err)
	directory, err := filepath.Abs("testdata")
	require.NoError(t, err)

	expectedTiming := config.DefaultTiming()
	expectedTiming.MaxClockDrift, expectedTiming.DelegationDuration = 0.05, 20*time.Second
	require.Equal(t, expectedTiming, cfg.Timing)
	require.Equal(t, filepath.Join(directory, "certs"), cfg.TLS.Directory)
	require.Equal(t, filepath.Join(directory, "data/us-1"), cfg.Nodes[0].DataDirectory)
	require.Equal(t, "/var/lib/meridian", cfg.Nodes[1].DataDirectory)
	require.Equal(t, "us-2.example:7400", cfg.Nodes[1].PeerListenAddress)
	require.Equal(t, []string{"us-1", "witness-1"}, cfg.ListVoters())
	require.Equal(t, []config.Namespace{
		{Name: "orders", Group: "us-a", Policy: "majority", FailoverRegions: []string{"eu-central"}},
		{Name: "trades", Group: "us-b"},
	}, cfg.Namespaces)
	require.Equal(t, []config.AccessRule{{Identity: "Settlement", Namespaces: []string{"orders", "trade*"}, Rights: []string{"read", "lock"}}}, cfg.Access)
	require.Equal(t, []config.IdentityLimits{{Identity: "*", MaxConnections: 100}}, cfg.Limits)
}

func TestEquivalentSpellingsGiveTheSameConfiguration(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(sample)
	require.NoError(t, err)
	for name, text := range map[string]string{
		"byte order mark":        "\ufeff" + sample,
		"UTF-16":                 utf16,
		"CRLF":                   strings.ReplaceAll(sample, "\n", "\r\n"),
		"upper-case keys":        regexp.MustCompile(`(?m)^[\[a-z_]+`).ReplaceAllStringFunc(sample, strings.ToUpper),
		"mixed-case table names": strings.Replace(sample, "[[node]]", "[[Node]]", 2),
		"upper-case keywords":    strings.NewReplacer("majority", "Majority", `"read"`, `"READ"`, "20s", "20S").Replace(sample),
	} {
		t.Run(name, func(t *testing.T) { require.Equal(t, parseText(t, sample), parseText(t, text)) })
	}
}

func TestOneNodeClusterIsValid(t *testing.T) {
	parseText(t, `cluster = "c"
node = [{Name = "n", region = "r", group = "g", voter = true, peer_address = "127.0.0.1:1", data_directory = "d"}]`)
}

func TestMarshalRoundTripsALargeCluster(t *testing.T) {
	expected := parseText(t, sample)
	for i := range 2000 {
		name, address := fmt.Sprint("gateway-", i), fmt.Sprintf("gateway-%d.example:7400", i)
		expected.Nodes = append(expected.Nodes, config.Node{Name: name, Region: "us-east", PeerAddress: address, PeerListenAddress: address, ClientAddress: ":7401", DataDirectory: "/var/lib/meridian"})
	}
	data, err := expected.Marshal()
	require.NoError(t, err)
	require.Equal(t, expected, parseText(t, string(data)))
}

func TestElectionTimeoutSpansFiveTicks(t *testing.T) {
	cfg := parseText(t, sample)
	cfg.Timing.RegionalElectionTimeout = 5 * actor.TickInterval
	require.NoError(t, cfg.Validate())
	cfg.Timing.RegionalElectionTimeout--
	require.ErrorContains(t, cfg.Validate(), "regional_election_timeout")
}

func TestInvalidFilesNameTheCause(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{`voter = true`, `votr = true`, `line 16: unknown key "node.votr"`},
		{`voter = true`, `voter = "yes"`, "line 16 (`voter = \"yes\"`): expected true or false"},
		{`voter = true`, "voter = true\nVoter = false", `line 17`},
		{`"20s"`, `20`, "line 7 (`delegation_duration = 20`): expected a duration in quotes"},
		{`"20s"`, `20s`, `line 7`},
		{`"20s"`, `"20"`, `timing.delegation_duration ("20") must be a duration`},
		{`"20s"`, `"20ms"`, `timing.delegation_duration (20ms) must be from 1s`},
		{`delegation_duration`, `regional_election_timeout`, `unreachable_timeout (3s) must exceed`},
		{`0.05`, `10`, `max_clock_drift (10)`},
		{`0.05`, `0.0`, `max_clock_drift (0)`},
		{`0.05`, `nan`, `max_clock_drift (NaN)`},
		{`cluster = "exchange"`, ``, `cluster must be set`},
		{`generation = 2`, `generation = 64`, `generation (64) must not exceed 63`},
		{`generation = 2`, `generation = -1`, "line 3 (`generation = -1`): expected an integer"},
		{`"us-2"`, `"us-1"`, `[[node]] 2 ("us-1"): name is used`},
		{`"us-2"`, `"../us-2"`, `name ("../us-2") must be`},
		{`"us-2"`, `"ca"`, `reserved for the certificate authority`},
		{`"us-east"`, `"US-East"`, `region ("US-East") must be 1 to 63 lower-case`},
		{`"us-b"`, `"global"`, `group ("global") is reserved`},
		{`"eu-a"`, `"us-a"`, `must be in one region`},
		{`"eu-a"`, "'eu-a'\nadditional_groups = ['us-a']", `group "us-a" must be in one region`},
		{`"eu-a"`, "'eu-a'\nadditional_groups = ['eu-b', 'eu-a']", `group "eu-a" is listed twice`},
		{`"eu-a"`, "'eu-a'\nadditional_groups = ['global']", `additional_groups ("global") is reserved`},
		{`"eu-a"`, "'eu-a'\nadditional_groups = ['../x']", `additional_groups ("../x") must be`},
		{`"eu-a"`, "'eu-a'\nadditional_groups = ['']", `must not contain an empty name`},
		{`us-2.example`, `US-1.example`, `also that of node "us-1"`},
		{`us-2.example`, `0.0.0.0`, `that other nodes can reach`},
		{`us-2.example`, `tcp://us-2.example`, `HOST:PORT`},
		{`:7401`, `:74010`, `port from 1 to 65535`},
		{`:7402`, `127.0.0.1:7401`, `port of another listener`},
		{`witness = true`, "witness = true\nclient_address = \":1\"", `a witness must not set`},
		{`witness = true`, ``, `at least one of group`},
		{`voter = true`, ``, `must not be a witness`},
		{`data_directory = "data/us-1"`, ``, `data_directory must be set`},
		{`[[node]]`, "[[node]]\nname = \"gateway\"\nregion = \"us-east\"\npeer_address = \"gateway:1\"\nclient_address = \":2\"\n[[node]]", `also for a separate gateway`},
		{`"trades"`, `"orders"`, `used by an earlier namespace`},
		{`["eu-central"]`, `["eu-central", "eu-central"]`, `listed twice`},
		{`"majority"`, `"quorum"`, `policy "quorum"`},
		{`directory = "certs"`, ``, `requires tls.directory`},
		{`"trade*"`, `"*trade"`, `prefix followed by`},
		{`"lock"`, `"write"`, `rights: "write"`},
		{`= 100`, `= -1`, `max_connections (-1)`},
		{`# Uses`, strings.Repeat("#", 9<<20), `must not exceed 8388608 bytes`},
	} {
		t.Run(test.expected, func(t *testing.T) {
			_, err := config.Parse([]byte(strings.Replace(sample, test.original, test.replacement, 1)))
			require.ErrorContains(t, err, test.expected)
			t.Log(err)
		})
	}
}

func TestOnlyTheCreationOfNamespacesNeedsTheirGroups(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{`"trades"`, "\"trades\"\ngroup = \"eu-a\"", `group "eu-a" is not in region "us-east"`},
		{"\"trades\"\nregion", "\"trades\"\ngroup", `must be the group of a node`},
		{`["eu-central"]`, `["third-site"]`, `region "third-site" has no group`},
		{"\"trades\"\nregion = \"us-east\"", "\"trades\"\nregion = \"removed\"", `region "removed" has no group`},
	} {
		t.Run(test.expected, func(t *testing.T) {
			cfg, err := config.Parse([]byte(strings.Replace(sample, test.original, test.replacement, 1)))
			require.NoError(t, err)
			require.ErrorContains(t, cfg.ValidateNamespaceReferences(), test.expected)
		})
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(sample))
	f.Fuzz(func(t *testing.T, data []byte) {
		if cfg, err := config.Parse(data); err == nil {
			require.NoError(t, cfg.Validate())
		}
	})
}

func TestRedirectAddress(t *testing.T) {
	for listenAddress, expected := range map[string]string{":2": "peer:2", "0.0.0.0:2": "peer:2", "[::]:2": "peer:2", "[::1]:2": "[::1]:2", "front:2": "front:2"} {
		require.Equal(t, expected, (&config.Node{PeerAddress: "peer:1", ClientAddress: listenAddress}).GetRedirectAddress())
	}
}
