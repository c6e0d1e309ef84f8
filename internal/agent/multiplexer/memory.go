package multiplexer

// The limits of one stream do not bound the agent's memory, because a process can open many
// streams. Once all together reach maxTotalSize, only the small ones may grow.

const (
	maxTotalSize = 512 << 20
	// guaranteedSize is what a stream may use for output, and for bindings, regardless of the others.
	guaranteedSize = 256 << 10
	// bindingSize is an upper bound on the memory of one binding.
	bindingSize = 256
)

// updateSize follows each change of the stream's output or bindings.
func (s *Stream) updateSize() {
	size := s.getUnreadSize() + s.takenSize + len(s.bindings)*bindingSize
	s.multiplexer.totalSize += size - s.size
	s.size = size
}

// canGrow takes the current size of the stream's output, or of its bindings.
func (s *Stream) canGrow(size int) bool {
	return size < guaranteedSize || s.multiplexer.totalSize < maxTotalSize
}

// Discard is the driver's last call for a closed stream. It frees its output and bindings.
func (s *Stream) Discard() {
	s.output, s.backlog, s.takenSize, s.bindings = nil, outputBacklog{}, 0, nil
	s.updateSize()
}
