// Package invariant stops a node whose state contradicts a safety rule.
//
// A node that stops costs time, and one that continues may grant a lock twice. Use
// it only for conditions that no request, message, operator action or disk
// content can cause: those are errors, and are handled.
package invariant

import "fmt"

// Failf panics with a description of the violated invariant and its values. The
// caller tests the condition, so that the arguments cost nothing while it holds.
func Failf(format string, values ...any) {
	panic("invariant violated: " + fmt.Sprintf(format, values...))
}
