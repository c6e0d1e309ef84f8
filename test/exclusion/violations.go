package exclusion

import "fmt"

// maxExampleCount bounds the violations that are kept with their description.
const maxExampleCount = 20

// Violations counts violations and describes the first few.
type Violations struct {
	Count    int64    `json:"count"`
	Examples []string `json:"examples,omitempty"`
}

// Add records a violation on the lock at path.
func (v *Violations) Add(path string, violation error) {
	v.Merge(Violations{Count: 1, Examples: []string{fmt.Sprintf("%s: %v", path, violation)}})
}

// Merge adds other to v.
func (v *Violations) Merge(other Violations) {
	v.Count += other.Count
	v.Examples = append(v.Examples, other.Examples[:min(len(other.Examples), maxExampleCount-len(v.Examples))]...)
}
