package repository_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/fence/pgfence"
)

// These comparisons are outside the fences' packages, where they would catch every mutation of a guard.
func TestFencesOfAllLanguagesRunTheSameCode(t *testing.T) {
	// Schema is a constant, so its package cannot embed the file.
	require.Equal(t, pgfence.Schema+"\n", readFiles(t, ".sql")["fence/pgfence/sql/schema.sql"])

	// A bundler would omit the SQL and Lua files from a TypeScript program.
	for _, name := range []string{"schema", "raise_mark", "raise_mode_marks"} {
		statement := readFiles(t, ".sql")["fence/pgfence/sql/"+name+".sql"]
		require.Contains(t, readFiles(t, ".ts")["clients/typescript/src/postgres-fence-sql.ts"], "String.raw`"+statement+"`;")
	}
	script := readFiles(t, ".lua")["fence/redisfence/lua/fence.lua"]
	require.Contains(t, readFiles(t, ".ts")["clients/typescript/src/redis-fence-script.ts"], "String.raw`"+script+"`;")
}

// Many JSON parsers round a number to a double. protojson writes every 64-bit integer as a string.
func TestNoJSONFieldHasATokenAsANumber(t *testing.T) {
	tokenField := regexp.MustCompile("(?im)^\\s*\\w*token\\w*\\s+\\S*int64\\s+`json:.*$")
	fieldCount := 0
	for path, source := range readFiles(t, ".go") {
		if strings.HasPrefix(path, "test/") || strings.HasSuffix(path, "_test.go") {
			continue
		}
		for _, field := range tokenField.FindAllString(source, -1) {
			fieldCount++
			assert.Contains(t, field, ",string", path)
		}
	}
	require.NotZero(t, fieldCount)
}
