package pgfence

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The Java and Python fences run the files in sql/. This package cannot embed them,
// because Schema is a constant.
func TestOtherLanguagesRunTheSameStatements(t *testing.T) {
	for name, expected := range map[string]string{"schema.sql": Schema, "raise_mark.sql": raiseMark} {
		statement, err := os.ReadFile(filepath.Join("sql", name))
		require.NoError(t, err)
		require.Equal(t, expected+"\n", string(statement), name)
	}
}
