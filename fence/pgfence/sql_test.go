package pgfence

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// The other fences run the files in sql/. test/repository compares the other file with Schema.
func TestOtherLanguagesRunTheSameCheck(t *testing.T) {
	for path, expected := range map[string]string{"sql/raise_mark.sql": raiseMark, "sql/raise_mode_marks.sql": raiseModeMarks} {
		statement, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected+"\n", string(statement))
	}
}
