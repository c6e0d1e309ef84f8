package lockstore

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol"
)

func TestIdentitySizesSumTheChangesOfMoreIdentitiesThanArePending(t *testing.T) {
	random, expected := rand.New(rand.NewPCG(1, 2)), map[protocol.IdentityID]int{}
	var sizes IdentitySizes
	for range 1000 {
		for range random.IntN(30) {
			identity, size := protocol.IdentityID(random.IntN(2*pendingIdentityCount)), random.IntN(5)-2
			sizes.AddSize(identity, size)
			expected[identity] += size
		}
		maps.DeleteFunc(expected, func(_ protocol.IdentityID, size int) bool { return size == 0 })
		require.True(t, maps.Equal(expected, sizes.Flush()))
	}
}
