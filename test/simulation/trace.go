package simulation

import (
	"fmt"
	"log/slog"
	"strings"

	"google.golang.org/protobuf/proto"
)

func (s *simulation) tracef(format string, values ...any) {
	if s.options.Trace != nil {
		fmt.Fprintf(s.options.Trace, "%10.6f %s\n", s.now.Seconds(), fmt.Sprintf(format, values...))
	}
}

// traceFrame decodes payload into frame and traces it.
func (s *simulation) traceFrame(from, to string, frame proto.Message, payload []byte) {
	s.requireNoError(proto.Unmarshal(payload, frame))
	s.tracef("frame %s > %s %v", from, to, frame)
}

func (s *simulation) traceClusterState() {
	if s.options.Trace == nil {
		return
	}
	s.tracef("directory: %v", s.directory)
	for _, g := range s.groups {
		for r := range g.iterateRoles {
			s.tracef("%s: %v; damage: %d; disk: %+v; membership: %v", r, r.member.GetStatus(),
				r.node.unrepairedCounts[r.group.slot], s.readDurableState(r.node, g).HardState, r.member.Membership())
		}
	}
}

// logWriter adds the log lines of a role to the trace.
type logWriter struct{ role *role }

func (w logWriter) Write(line []byte) (int, error) {
	w.role.simulation.tracef("%s %s", w.role, strings.TrimSpace(string(line)))
	return len(line), nil
}

func (s *simulation) newLogger(r *role) *slog.Logger {
	if s.options.Trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	removeTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(logWriter{r}, &slog.HandlerOptions{ReplaceAttr: removeTime}))
}
