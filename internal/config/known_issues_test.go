package config_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

func TestMistypedGroupIsRejected(t *testing.T) {
	parseGroups := func(groups ...string) (*config.Config, error) {
		text := "cluster = 'exchange'\n[tls]\ndirectory = 'certs'\n"
		for index, group := range groups {
			text += fmt.Sprintf("[[node]]\nname = 'n%d'\nregion = 'east'\ngroup = %q\nvoter = true\npeer_address = 'n%[1]d.example:7400'\n"+
				"client_address = ':7401'\ndata_directory = '/data'\n", index, group)
		}
		return config.Parse([]byte(text))
	}
	_, err := parseGroups("east", "east", "east")
	require.NoError(t, err)
	var failure error
	if cfg, err := parseGroups("east", "east", "esat"); err == nil {
		failure = fmt.Errorf("the file is accepted, with the groups %v and %v", cfg.ListReplicas("east"), cfg.ListReplicas("esat"))
	}
	knownissuetest.ExpectFailure(t, failure, `groups \[n0 n1\] and \[n2\]`)
}
