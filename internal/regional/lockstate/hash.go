package lockstate

import (
	"hash/maphash"
	"math/bits"
	"math/rand/v2"
)

// The seeds are random, so clients cannot choose colliding keys. No result depends on them.
var (
	hashSeed     = maphash.MakeSeed()
	integerSeeds = [...]uint64{rand.Uint64(), rand.Uint64() | 1, rand.Uint64() | 1}
)

func hashName(name string) uint32 { return uint32(maphash.String(hashSeed, name)) }

func hashNameBytes(name []byte) uint32 { return uint32(maphash.Bytes(hashSeed, name)) }

func hashWaiterKey(key waiterKey) uint32 { return uint32(maphash.Comparable(hashSeed, key)) }

// hashSessionID is two folded multiplications, which the compiler inlines.
func hashSessionID(id uint64) uint32 {
	high, low := bits.Mul64(id^integerSeeds[0], integerSeeds[1])
	high, low = bits.Mul64(high^low, integerSeeds[2])
	return uint32(high ^ low)
}

// hashedName is a name whose hash is known. The zero value knows none.
type hashedName struct {
	name string
	hash uint32
}

func (n hashedName) getHash(name string) uint32 {
	if n.hash != 0 && n.name == name {
		return n.hash
	}
	return hashName(name)
}
