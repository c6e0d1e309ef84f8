package directory

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// DeltaVersion is the first format version at which every voter and replica reads a DirectoryDelta.
const DeltaVersion = 5

const (
	// A History keeps its latest step, and earlier ones up to these totals.
	maxStepCount     = 256
	maxStepNameCount = 1 << 16
	// A pushed delta repeats earlier steps up to these totals, so that a lost message needs no query.
	maxRepeatedStepCount = 8
	maxRepeatedNameCount = 64
	// A delta with up to minSharedNamespaceCount entries is always copied.
	minSharedNamespaceCount = 4096
	// Whole directories go to one recipient at about 2 MB/s.
	maxUnpacedNamespaceCount   = 1024
	answerIntervalPerNamespace = 50 * time.Microsecond
)

// History has the names that the latest directories of one lineage have changed. The zero value is empty.
type History struct {
	current *meridianv1.Directory
	// steps lead to current, oldest first. They have nameCount names.
	steps     []historyStep
	nameCount int

	nextWholeAnswerAt map[recipient]clock.Instant
}

type recipient struct {
	node  string
	role  meridianv1.Role
	group string
}

// historyStep has the names whose entries differ between base and the next recorded directory.
type historyStep struct {
	base  Position
	names []string
}

// Record makes next the current directory.
func (h *History) Record(next *meridianv1.Directory) {
	previous := h.current
	if h.current = next; previous == next {
		return
	}
	// Without a branch ID, a position does not identify the contents of a directory.
	if base := GetPosition(previous); next.GetVersion() < DeltaVersion || base.BranchID == 0 || !Includes(next, base) {
		h.steps, h.nameCount = nil, 0
		return
	}
	step := historyStep{base: GetPosition(previous)}
	for change := range IterateChanges(previous.Namespaces, next.Namespaces) {
		step.names = append(step.names, change.Name())
	}
	h.steps, h.nameCount = append(h.steps, step), h.nameCount+len(step.names)
	for len(h.steps) > maxStepCount || len(h.steps) > 1 && h.nameCount > maxStepNameCount {
		h.nameCount -= len(h.steps[0].names)
		h.steps = slices.Delete(h.steps, 0, 1)
	}
}

// BuildDelta returns the delta from base to target, or nil unless base is recorded and target is the current directory.
func (h *History) BuildDelta(base Position, target *meridianv1.Directory) *peerpb.DirectoryDelta {
	switch first := h.findStep(base); {
	case target == nil || target != h.current:
		return nil
	case base == GetPosition(target) && base.BranchID != 0:
		return &peerpb.DirectoryDelta{Bases: []*peerpb.DirectoryPosition{base.ToMessage()}, Changed: ReplaceNamespaces(target, nil)}
	case first < 0:
		return nil
	default:
		return h.joinSteps(h.steps[first:])
	}
}

// BuildPush is BuildDelta for receivers that may have missed the push of base.
func (h *History) BuildPush(base Position, target *meridianv1.Directory) *peerpb.DirectoryDelta {
	last := h.findStep(base)
	for index, nameCount := last-1, 0; index >= max(last-maxRepeatedStepCount, 0); index-- {
		if nameCount += len(h.steps[index].names); nameCount <= maxRepeatedNameCount {
			base = h.steps[index].base
		}
	}
	return h.BuildDelta(base, target)
}

// SendAnswer answers the DirectoryQuery in request with target. A node without a directory repeats
// its query every 100 ms, so it gets no second copy of a large one while the first may be in transit.
func (h *History) SendAnswer(environment actor.Environment, request *peerpb.Envelope, target *meridianv1.Directory) {
	answer, now := h.newAnswer(request, target), environment.Now()
	if excessCount := len(answer.GetDirectory().GetNamespaces()) - maxUnpacedNamespaceCount; excessCount > 0 {
		key := recipient{request.From, request.FromRole, request.FromGroup}
		if now < h.nextWholeAnswerAt[key] {
			return
		}
		if h.nextWholeAnswerAt == nil {
			h.nextWholeAnswerAt = map[recipient]clock.Instant{}
		}
		h.nextWholeAnswerAt[key] = now.Add(time.Duration(excessCount) * answerIntervalPerNamespace)
	}
	environment.Send(answer)
}

// newAnswer returns an envelope with target or its delta, for the sender of the DirectoryQuery in request.
func (h *History) newAnswer(request *peerpb.Envelope, target *meridianv1.Directory) *peerpb.Envelope {
	answer := &peerpb.Envelope{
		To: request.From, ToRole: request.FromRole, ToGroup: request.FromGroup, Lane: peerpb.Lane_LANE_DATA,
		Body: &peerpb.Envelope_Directory{Directory: target},
	}
	if delta := h.buildRequestedDelta(request.GetDirectoryQuery(), target); delta != nil {
		answer.Body = &peerpb.Envelope_DirectoryDelta{DirectoryDelta: delta}
	}
	return answer
}

func (h *History) buildRequestedDelta(query *peerpb.DirectoryQuery, target *meridianv1.Directory) *peerpb.DirectoryDelta {
	if !query.GetAcceptsDelta() {
		return nil
	}
	return h.BuildDelta(GetPosition(query.Known), target)
}

func (h *History) findStep(base Position) int {
	return slices.IndexFunc(h.steps, func(step historyStep) bool { return step.base == base })
}

// joinSteps lists every base. A directory between two of them may differ in a name that both have alike.
func (h *History) joinSteps(steps []historyStep) *peerpb.DirectoryDelta {
	delta := &peerpb.DirectoryDelta{Changed: ReplaceNamespaces(h.current, nil)}
	var names []string
	for _, step := range steps {
		delta.Bases, names = append(delta.Bases, step.base.ToMessage()), append(names, step.names...)
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if index, isListed := SearchNamespace(h.current, name); isListed {
			delta.Changed.Namespaces = append(delta.Changed.Namespaces, h.current.Namespaces[index])
		} else {
			delta.RemovedNames = append(delta.RemovedNames, name)
		}
	}
	return delta
}

// ApplyDelta returns the directory that delta makes of base, or nil if it is not for base. The result shares the
// other entries with base, and nothing with delta, whose strings may alias a much larger message.
func ApplyDelta(base *meridianv1.Directory, delta *peerpb.DirectoryDelta) *meridianv1.Directory {
	return applyDelta(base, delta, false)
}

// applyDelta with mayShare requires a delta whose memory never changes. The result then keeps its entries if those are
// most of the directory, as after a takeover. Copying 65,536 of them would take half of an election timeout.
func applyDelta(base *meridianv1.Directory, delta *peerpb.DirectoryDelta, mayShare bool) *meridianv1.Directory {
	isBase := func(position *peerpb.DirectoryPosition) bool { return GetPosition(position) == GetPosition(base) }
	if base == nil || delta.GetChanged() == nil || !slices.ContainsFunc(delta.Bases, isBase) { // Guard DELTA_BASE.
		return nil
	}
	next, copied, shared := &meridianv1.Directory{}, delta.Changed, []*meridianv1.Namespace(nil)
	if mayShare && len(copied.Namespaces) > max(len(base.Namespaces)/2, minSharedNamespaceCount) {
		copied, shared = ReplaceNamespaces(copied, nil), copied.Namespaces
	}
	_ = next.UnmarshalVT(protocol.Marshal(copied)) // The encoding of a message is valid.
	next.Namespaces = MergeSorted(base.Namespaces, append(next.Namespaces, shared...), delta.RemovedNames, (*meridianv1.Namespace).GetName)
	return next
}
