package flowcontrol

import (
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// AppendBacklog appends the waiting requests of kind to segments. They stay in the backlog.
func (c *Controller) AppendBacklog(segments []protocol.Segment, kind peerpb.BatchKind) []protocol.Segment {
	for class := range classCount {
		for _, identity := range c.kinds[kind].backlogs[class].identities.order {
			for _, connection := range identity.content.order {
				for _, run := range connection.content {
					segments = append(segments, run.Segment)
				}
			}
		}
	}
	return segments
}
