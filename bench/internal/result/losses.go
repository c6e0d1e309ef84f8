package result

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// maxLossCauseCount bounds the distinct causes, which may name addresses. Further ones count as "other".
const maxLossCauseCount = 16

// LossCauses counts lost grants by the error that ended them. The zero value is empty.
type LossCauses map[string]int64

// Add counts grantCount grants for cause.
func (c *LossCauses) Add(cause string, grantCount int64) {
	if *c == nil {
		*c = LossCauses{}
	}
	if _, isKnown := (*c)[cause]; !isKnown && len(*c) >= maxLossCauseCount {
		cause = "other"
	}
	(*c)[cause] += grantCount
}

// FormatLines starts an indented line for each cause.
func (c *LossCauses) FormatLines() string {
	var lines strings.Builder
	for _, cause := range slices.Sorted(maps.Keys(*c)) {
		fmt.Fprintf(&lines, "\n    %d: %s", (*c)[cause], cause)
	}
	return lines.String()
}
