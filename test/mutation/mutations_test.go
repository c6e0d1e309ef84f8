package main

import (
	"go/parser"
	"go/token"
	"path"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryMutationMatchesTheSource(t *testing.T) {
	for _, m := range listMutations() {
		t.Run(m.name, func(t *testing.T) {
			source, err := m.mutateSource("../..")
			require.NoError(t, err)
			if path.Ext(m.file) == ".go" {
				_, err = parser.ParseFile(token.NewFileSet(), m.file, source, 0)
				require.NoError(t, err)
			}
		})
	}
}
