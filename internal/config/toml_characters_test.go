package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSyntaxErrorNamesTheTypedCharacter(t *testing.T) {
	for text, expected := range map[string]string{
		"cluster = “prod”\n":                 "U+201C",
		"\n\u00a0\u00a0cluster = \"prod\"\n": "U+00A0",
	} {
		err := decodeTOML([]byte(text), &document{})
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "U+00E2")
		require.NotContains(t, err.Error(), "U+00C2")
	}
}
