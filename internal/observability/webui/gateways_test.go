package webui

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
)

func TestPageOfAnIsolatedRegionLinksToTheOthers(t *testing.T) {
	configuration := &config.Config{Nodes: []config.Node{
		{Name: "east-1", Region: "east", ClientAddress: "east.example:7401", HTTPAddress: "east.example:7402"},
		{Name: "west-1", Region: "west", ClientAddress: "west.example:7401", HTTPAddress: "west.example:7402"},
	}}
	report := &clusterstatus.Report{
		Gateway: "east-1", GatewayRegion: "east", ReachableGateways: []string{"east-1"},
		Regions: []clusterstatus.Region{{Name: "east", Reachable: true}, {Name: "west"}},
	}
	var page strings.Builder
	require.NoError(t, pageTemplate.Execute(&page, &view{Report: report, OtherGateways: listOtherGateways(configuration, report, "", query{})}))
	require.Regexp(t, `(?s)<p id="isolated">.*Region east seems cut off.*<a href="//west.example:7402/`, page.String())
}
