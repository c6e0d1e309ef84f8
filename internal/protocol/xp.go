package protocol
import "github.com/cinderholt/meridian/internal/xp"
func TraceSegments(stage uint64, segments []byte) {
 for len(segments) > 0 { s, rest, err := CutSegment(segments); if err != nil { return }; xp.Items(stage, s.Items); segments = rest }
}
