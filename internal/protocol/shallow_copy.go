package protocol

import "reflect"

// CopyShallow returns a message that shares the exported fields of message, which must not be nil.
// Unlike proto.Clone, it takes the same time for a list of any length.
func CopyShallow[T any](message *T) *T {
	copied := new(T)
	source, destination := reflect.ValueOf(message).Elem(), reflect.ValueOf(copied).Elem()
	for index := range source.NumField() {
		if field := destination.Field(index); field.CanSet() {
			field.Set(source.Field(index))
		}
	}
	return copied
}
