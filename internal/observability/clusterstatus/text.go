package clusterstatus

import (
	"fmt"
	"strings"
)

func formatCount(count int, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", count, noun)
}

// formatCountdown rounds up to whole seconds.
func formatCountdown(remainingMs uint32) string { return fmt.Sprintf("%d s", (remainingMs+999)/1000) }

func joinAlternatives(names []string) string {
	last := len(names) - 1
	if last == 0 {
		return names[0]
	}
	return strings.Join(names[:last], ", ") + " or " + names[last]
}
