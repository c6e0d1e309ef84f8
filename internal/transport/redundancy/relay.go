package redundancy

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/config"
)

// This file decides which node of a third region carries the messages of an
// unresponsive link. It has no sockets and reads no clock, so package transport and the
// simulator both run it. The type parameter N is the caller's handle for a node.
//
// An unresponsive link searches in rounds. Each round probes the peer through
// candidates in each third region. The reply returns through the same candidate,
// so the first reply identifies the fastest path that works in both directions.

// InactivityTimeout is how long a ping or dial is unanswered before its link is unresponsive.
const InactivityTimeout = time.Second

const (
	probeInterval = 400 * time.Millisecond
	// After fastRoundCount rounds the peer is probably down, and the search slows.
	fastRoundCount     = 10
	slowSearchInterval = 2 * time.Second
	// The first preferredRoundCount rounds use only each region's best candidates, of which
	// one may be down, and avoid witnesses, which are small machines. Later rounds use one candidate in turn.
	preferredRoundCount     = 3
	preferredCandidateCount = 2
	maxCandidatesPerRegion  = 3
	// replyTimeout is how long a relay is used after its last probe reply.
	replyTimeout = 1500 * time.Millisecond
)

type candidate[N any] struct {
	node      N
	isWitness bool
}

// Candidates has the possible relays of one node. It is immutable.
type Candidates[N any] struct {
	regions []string
	// byRegion has the best candidate first.
	byRegion map[string][]candidate[N]
}

// ListCandidates returns the candidates of a node in localRegion. It prefers
// voters, which already have connections to every region, and then replicas.
func ListCandidates[N any](cfg *config.Config, nodesByName map[string]N, localRegion string) Candidates[N] {
	getRank := func(node config.Node) int { return slices.Index([]bool{node.Voter, node.IsReplica(), true}, true) }
	c := Candidates[N]{byRegion: map[string][]candidate[N]{}}
	for _, node := range slices.SortedStableFunc(slices.Values(cfg.Nodes), func(a, b config.Node) int { return getRank(a) - getRank(b) }) {
		handle, isKnown := nodesByName[node.Name]
		if !isKnown || node.Region == localRegion || len(c.byRegion[node.Region]) == maxCandidatesPerRegion {
			continue
		}
		if c.byRegion[node.Region] == nil {
			c.regions = append(c.regions, node.Region)
		}
		c.byRegion[node.Region] = append(c.byRegion[node.Region], candidate[N]{handle, node.Witness})
	}
	return c
}

// ListByRegion returns the candidates of each region but destinationRegion. It
// includes witnesses only if there are no others.
func (c Candidates[N]) ListByRegion(destinationRegion string) [][]N {
	byIsWitness := map[bool][][]N{}
	for _, region := range c.regions {
		var nodes []N
		for _, next := range c.byRegion[region] {
			nodes = append(nodes, next.node)
		}
		if isWitness := c.byRegion[region][0].isWitness; region != destinationRegion {
			byIsWitness[isWitness] = append(byIsWitness[isWitness], nodes)
		}
	}
	return byIsWitness[len(byIsWitness[false]) == 0]
}

// selectRound returns the candidates of a search round, counted from 1.
func (c Candidates[N]) selectRound(destinationRegion string, round int) []N {
	var selected, witnesses []N
	for _, region := range c.regions {
		candidates := c.byRegion[region]
		if round <= preferredRoundCount {
			candidates = candidates[:min(len(candidates), preferredCandidateCount)]
		} else {
			candidates = candidates[(round-preferredRoundCount+preferredCandidateCount-1)%len(candidates):][:1]
		}
		for _, next := range candidates {
			switch {
			case region == destinationRegion:
			case next.isWitness:
				witnesses = append(witnesses, next.node)
			default:
				selected = append(selected, next.node)
			}
		}
	}
	if len(selected) == 0 || round > preferredRoundCount {
		selected = append(selected, witnesses...)
	}
	return selected
}

// Search is the state of one link. It must be zero while the direct link works.
type Search[N comparable] struct {
	relay       N
	lastReplyAt time.Time
	nextProbeAt time.Time
	roundCount  int
}

// Relay returns the relay in use, or the zero N.
func (s *Search[N]) Relay() N { return s.relay }

func (s *Search[N]) hasRelay() bool { return !s.lastReplyAt.IsZero() }

// SelectProbes returns the relays that an unresponsive link to another region must probe now.
func (s *Search[N]) SelectProbes(candidates Candidates[N], destinationRegion string, now time.Time) []N {
	if s.hasRelay() && now.Sub(s.lastReplyAt) >= replyTimeout {
		*s = Search[N]{}
	}
	if now.Before(s.nextProbeAt) {
		return nil
	}
	s.nextProbeAt = now.Add(probeInterval)
	if s.hasRelay() {
		return []N{s.relay}
	}
	if s.roundCount++; s.roundCount >= fastRoundCount {
		s.nextProbeAt = now.Add(slowSearchInterval)
	}
	return candidates.selectRound(destinationRegion, s.roundCount)
}

// HandleReply adopts or confirms relay, through which a probe of an unresponsive link returned.
func (s *Search[N]) HandleReply(relay N, now time.Time) (isAdopted bool) {
	if isAdopted = !s.hasRelay(); isAdopted {
		*s = Search[N]{relay: relay}
	}
	if s.relay == relay {
		s.lastReplyAt = now
	}
	return isAdopted
}
