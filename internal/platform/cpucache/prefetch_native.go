//go:build amd64 || arm64

package cpucache

import "unsafe"

//go:noescape
func prefetchLines(address unsafe.Pointer, size uintptr)

//go:noescape
func prefetchSpans(spans []span)
