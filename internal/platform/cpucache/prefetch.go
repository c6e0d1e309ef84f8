// Package cpucache gives hints to the processor's data cache.
package cpucache

import "unsafe"

// Prefetch starts loading the cache lines of the first, the middle and the last byte of *value, which
// are all of its lines up to a size of 128 bytes. Unlike a read, it does not wait. It has no other effect.
func Prefetch[T any](value *T) { prefetchLines(unsafe.Pointer(value), unsafe.Sizeof(*value)) }
