package lockstore

import (
	"hash/maphash"
	"math/bits"
	"math/rand/v2"
)

// The seeds are random, so clients cannot choose colliding keys. No result depends on them.
var (
	hashSeed     = maphash.MakeSeed()
	integerSeeds = [...]uint64{rand.Uint64(), rand.Uint64() | 1, rand.Uint64() | 1, rand.Uint64(), rand.Uint64()}
)

// HashName returns the hash under which a lock is indexed.
func HashName(name string) uint32 { return uint32(maphash.String(hashSeed, name)) }

func hashNameBytes(name []byte) uint32 { return uint32(maphash.Bytes(hashSeed, name)) }

func hashWaiterKey(key WaiterKey) uint32 {
	high, low := bits.Mul64((uint64(key.Session)<<32|uint64(key.Lock))^integerSeeds[3], key.AcquireID^integerSeeds[4])
	return HashSessionID(high ^ low)
}

// HashSessionID is two folded multiplications, which the compiler inlines.
func HashSessionID(id uint64) uint32 {
	high, low := bits.Mul64(id^integerSeeds[0], integerSeeds[1])
	high, low = bits.Mul64(high^low, integerSeeds[2])
	return uint32(high ^ low)
}

// HashedName is a name whose hash is known. The zero value knows none.
type HashedName struct {
	Name string
	Hash uint32
}

func (n HashedName) getHash(name string) uint32 {
	if n.Hash != 0 && n.Name == name {
		return n.Hash
	}
	return HashName(name)
}
