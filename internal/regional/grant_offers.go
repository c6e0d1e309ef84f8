package regional

// A replica that is to be removed offers each of its histories to the replicas of the namespace's owner, which fetch
// what they lack. It agrees to its removal once a majority of them, without itself, lacks none of its records.

import (
	"fmt"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

const (
	// offerInterval is the time between two rounds of up to maxOffersPerRound offers.
	offerInterval     = 500 * time.Millisecond
	maxOffersPerRound = 128
	// offersLifetime is how long the offers outlast the last query.
	offersLifetime = 10 * time.Second
)

// grantOffers is the replica's answer to the queries about its removal.
type grantOffers struct {
	// The archive is listed once the replica has the directory at directoryIndex.
	directoryIndex uint64
	isListed       bool
	// pending has the offers that too few replicas have confirmed.
	pending           []*pendingOffer
	queriedAt, sentAt clock.Instant
}

type pendingOffer struct {
	grantlog.StoredRanges
	confirmedNodes []string
}

// checkHistoriesCopied rejects the removal of the member on node while it runs, and has records that the owners lack.
func (r *Replica) checkHistoriesCopied(node string) error {
	if !slices.Contains(r.member.Membership().GetNodes(), node) {
		return nil
	}
	return r.removals.CheckRemoval(r.directory.Current(), r.group, []string{node}, r.environment.Now())
}

func (r *Replica) answerRemovalQuery(envelope *peerpb.Envelope, query *peerpb.HistoryRemovalQuery) {
	g, now := &r.grants, r.environment.Now()
	if g.offers == nil || query.DirectoryIndex > g.offers.directoryIndex || now.Sub(g.offers.queriedAt) > offersLifetime {
		g.offers = &grantOffers{directoryIndex: query.DirectoryIndex, isListed: g.archive == nil}
	}
	g.offers.queriedAt, g.isListingDue = now, !g.offers.isListed && r.directory.Current().GetIndex() >= g.offers.directoryIndex
	r.sendOffers(now)
	reply := &peerpb.HistoryRemovalReply{Group: r.group, DirectoryIndex: query.DirectoryIndex}
	if !g.offers.isListed {
		reply.Obstacle = "has not yet read which histories it has"
	} else if pending := g.offers.pending; len(pending) > 0 {
		reply.Obstacle = fmt.Sprintf("has records that the owner's replicas are still fetching (namespace %s; %d in all)", pending[0].History.Namespace, len(pending))
	}
	answer := &peerpb.Envelope{To: envelope.From, ToRole: envelope.FromRole, Body: &peerpb.Envelope_HistoryRemovalReply{HistoryRemovalReply: reply}}
	if envelope.FromRole == meridianv1.Role_ROLE_REPLICA {
		answer.ToGroup = r.group
	}
	r.environment.Send(answer)
}

func (o *grantOffers) setStoredRanges(stored []grantlog.StoredRanges) {
	o.isListed, o.pending = true, nil
	for _, ranges := range stored {
		if len(ranges.Ranges) > 0 {
			o.pending = append(o.pending, &pendingOffer{StoredRanges: ranges})
		}
	}
}

// sendOffers also deletes those that are confirmed, or whose history has ended.
func (r *Replica) sendOffers(now clock.Instant) {
	offers, current, budget := r.grants.offers, r.directory.Current(), 0
	if len(offers.pending) > 0 && now.Sub(offers.sentAt) >= offerInterval {
		offers.sentAt, budget = now, maxOffersPerRound
	}
	offers.pending = slices.DeleteFunc(offers.pending, func(offer *pendingOffer) bool {
		namespace := findHistoryNamespace(current, offer.History)
		if namespace == nil {
			return true
		}
		group := directory.GetTableGroup(namespace)
		var awaited []replicaAddress
		var memberCount int
		for _, node := range directory.FindGroup(current, group).GetMembers().GetNodes() {
			if address := (replicaAddress{node, group}); address != r.getOwnAddress() {
				if memberCount++; !slices.Contains(offer.confirmedNodes, node) {
					awaited = append(awaited, address)
				}
			}
		}
		if 2*len(awaited) < memberCount { // Guard OFFER_NEEDS_MAJORITY.
			return true
		}
		if budget--; budget >= 0 {
			id := offer.History
			message := &peerpb.GrantOffer{Namespace: id.Namespace, StartIndex: id.StartIndex, HistoryId: id.RandomID, Ranges: offer.Ranges}
			for _, address := range awaited {
				r.sendToReplica(address, &peerpb.Envelope{Body: &peerpb.Envelope_GrantOffer{GrantOffer: message}})
			}
		}
		return false
	})
}

func (r *Replica) receiveGrantOffer(envelope *peerpb.Envelope, message *peerpb.GrantOffer) {
	switch offers := r.grants.offers; {
	case len(message.Ranges) == 0:
	case !message.IsStored:
		r.queuePeerRequest(envelope)
	case offers != nil:
		for _, offer := range offers.pending {
			if offer.History == grantlog.GetMessageHistoryID(message) && !slices.Contains(offer.confirmedNodes, envelope.From) &&
				slices.EqualFunc(offer.Ranges, message.Ranges, (*peerpb.RevisionRange).EqualVT) {
				offer.confirmedNodes = append(offer.confirmedNodes, envelope.From)
				break
			}
		}
	}
}

// answerOffer confirms the GrantOffer in envelope, unless it overlaps the ranges that the archive lacks.
func (r *Replica) answerOffer(envelope *peerpb.Envelope, missing []*peerpb.RevisionRange, now clock.Instant) {
	offer := envelope.GetGrantOffer()
	if hasOverlap(offer.Ranges, missing) {
		id := grantlog.GetMessageHistoryID(offer)
		r.grants.fetches.extendFetch(id, getLastRevision(offer.Ranges), now)
		r.grants.fetches.hurryFetch(id, now)
		return
	}
	reply := offer.CloneVT()
	reply.IsStored = true
	r.sendToReplica(r.getSenderAddress(envelope), &peerpb.Envelope{Body: &peerpb.Envelope_GrantOffer{GrantOffer: reply}})
}

func getLastRevision(ranges []*peerpb.RevisionRange) int64 { return ranges[len(ranges)-1].Last }

// hasOverlap requires ranges in ascending order.
func hasOverlap(a, b []*peerpb.RevisionRange) bool {
	for len(a) > 0 && len(b) > 0 {
		switch {
		case a[0].Last <= b[0].After:
			a = a[1:]
		case b[0].Last <= a[0].After:
			b = b[1:]
		default:
			return true
		}
	}
	return false
}
