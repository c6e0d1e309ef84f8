package repository_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPackagesHaveTheChangelogVersion(t *testing.T) {
	readText := func(path string) string {
		text, err := os.ReadFile(filepath.Join("../..", path))
		require.NoError(t, err)
		return string(text)
	}
	version := regexp.MustCompile(`(?m)^## (\d+\.\d+\.\d+)$`).FindStringSubmatch(readText("CHANGELOG.md"))[1]
	for path, format := range map[string]string{
		"clients/java/pom.xml":               "\n  <version>%s</version>",
		"clients/java/adapters/pom.xml":      "\n  <version>%s</version>",
		"docs/using/java-lock.md":            "meridian-locks:%s",
		"docs/using/telemetry.md":            "meridian-micrometer:%[1]s` or `meridian-opentelemetry:%[1]s",
		"docs/using/shedlock.md":             "meridian-shedlock:%s",
		"docs/using/spring-integration.md":   "meridian-spring-integration:%s",
		"clients/python/pyproject.toml":      "\nversion = %q",
		"clients/typescript/package.json":    "\n  \"version\": %q",
		"deploy/kubernetes/chart/Chart.yaml": "\nversion: %[1]s\nappVersion: %[1]s\n",
		"docs/operating/install.md":          "VERSION=v%s ",
		"docs/using/java-client.md":          "meridian-client:%s",
		"docs/using/typescript-client.md":    "meridian-%s.tgz",
	} {
		expected := fmt.Sprintf(format, version)
		require.True(t, strings.Contains(readText(path), expected), "%s does not contain %q", path, expected)
	}
}
