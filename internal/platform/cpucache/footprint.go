package cpucache

import "reflect"

const (
	lineSize     = 64
	maxSpanCount = 15
	// bufferPrefixSize is the part of a byte slice that a small message uses.
	bufferPrefixSize = 128
)

// span is the address of a cache line plus the number of consecutive lines, which is from 1 to lineSize-1.
type span uintptr

// Footprint lists the objects that one task uses, so that their cache misses can overlap
// instead of following a chain of pointers. It keeps no object alive: prefetching the
// address of one that was freed or replaced has no effect. The zero value is empty.
type Footprint struct {
	spanCount    uint8
	isIncomplete bool
	spans        [maxSpanCount]span
}

// Prefetch starts loading the objects, and does not wait for them.
func (f *Footprint) Prefetch() { prefetchSpans(f.spans[:f.spanCount]) }

// IsComplete reports whether every call of AddObject has found its object, and room for it.
func (f *Footprint) IsComplete() bool { return !f.isIncomplete }

// AddObject adds the object that a pointer, function or byte slice refers to. That value is root, or the
// field that fieldNames lead to. The field may be unexported, and no goroutine may change it during the call.
// Another package's field names may change with its release, which costs only speed.
func (f *Footprint) AddObject(root any, fieldNames ...string) {
	address, size := locateObject(findField(reflect.ValueOf(root), fieldNames))
	if address == 0 || size == 0 || f.spanCount == maxSpanCount {
		f.isIncomplete = true
		return
	}
	lineCount := (address%lineSize + size + lineSize - 1) / lineSize
	f.spans[f.spanCount] = span(address - address%lineSize + min(lineCount, lineSize-1))
	f.spanCount++
}

// findField returns the zero Value if there is no such field.
func findField(value reflect.Value, fieldNames []string) reflect.Value {
	for _, name := range fieldNames {
		if value = reflect.Indirect(value); value.Kind() != reflect.Struct {
			return reflect.Value{}
		}
		if value = value.FieldByName(name); value.Kind() == reflect.Interface {
			value = value.Elem()
		}
	}
	return value
}

func locateObject(value reflect.Value) (address, size uintptr) {
	switch kind := value.Kind(); {
	case kind == reflect.Pointer:
		return value.Pointer(), value.Type().Elem().Size()
	case kind == reflect.Slice:
		return value.Pointer(), bufferPrefixSize
	case kind == reflect.Func && value.CanAddr():
		return *(*uintptr)(value.Addr().UnsafePointer()), 1 // Pointer would return the code, not the closure.
	default:
		return 0, 0
	}
}
