package pgfence

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// The other fences run the files in sql/. test/repository compares the other file with Schema.
func TestOtherLanguagesRunTheSameCheck(t *testing.T) {
	statement, err := os.ReadFile("sql/raise_mark.sql")
	require.NoError(t, err)
	require.Equal(t, raiseMark+"\n", string(statement))
}
