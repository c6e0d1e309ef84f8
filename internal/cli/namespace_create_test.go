package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNameFileHasOneNameOnEachLine(t *testing.T) {
	names, err := readNames("-", strings.NewReader("\uFEFFfirst\r\n\r\n  second \norder book"))
	require.NoError(t, err)
	require.Equal(t, []string{"first", "second", "order book"}, names, "validation must reject the last name, and not create two namespaces")
}
