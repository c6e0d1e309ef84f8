package clusterstatus

import (
	"fmt"
	"maps"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
)

// Risk is what one more failure would stop.
type Risk struct {
	// Kind is "node" or "region". The failure of any one of Subjects has the effect.
	Kind     string   `json:"kind"`
	Subjects []string `json:"subjects"`
	Effect   string   `json:"effect"`
}

// Describe returns the risk as a sentence.
func (r Risk) Describe() string {
	return fmt.Sprintf("if %s %s fails, %s", r.Kind, joinAlternatives(r.Subjects), r.Effect)
}

// addRisks tries the failure of each node and each region. It omits what the design
// intends: a lost region whose namespaces are taken over, and the loss of the only region.
func (b *builder) addRisks() {
	namespaces := b.listDistinctNamespaces()
	for _, node := range b.gateway.GetTopology() {
		next := b.predictAvailability(func(member Member) bool { return member.Node == node.Node })
		for _, group := range b.report.Groups {
			if b.current.canCommit[group.Name] && !next.canCommit[group.Name] {
				b.addRisk("node", node.Node, fmt.Sprintf("group %s loses its majority", group.Name))
			}
		}
		b.addFailureEffects("node", node.Node, next, namespaces)
	}
	if len(b.report.Regions) == 1 {
		return
	}
	for _, region := range b.report.Regions {
		b.addFailureEffects("region", region.Name, b.predictRegionLoss(region.Name), namespaces)
	}
}

// predictRegionLoss computes the result for each region once.
func (b *builder) predictRegionLoss(region string) availability {
	next, isKnown := b.afterRegionLoss[region]
	if !isKnown {
		next = b.predictAvailability(func(member Member) bool { return member.Region == region })
		b.afterRegionLoss[region] = next
	}
	return next
}

// listDistinctNamespaces returns one namespace of each class that any failure affects alike.
func (b *builder) listDistinctNamespaces() (distinct []*meridianv1.Namespace) {
	byClass := map[string]*meridianv1.Namespace{}
	for _, namespace := range b.directory.GetNamespaces() {
		if namespace.Group != "" {
			byClass[fmt.Sprintln(namespace.Group, namespace.Policy, namespace.HomeGroup, namespace.FailoverRegions,
				namespace.Secondary.GetGroup(), b.current.lacksCopy(namespace))] = namespace
		}
	}
	for _, class := range slices.Sorted(maps.Keys(byClass)) {
		distinct = append(distinct, byClass[class])
	}
	return distinct
}

func (b *builder) addFailureEffects(kind, subject string, next availability, namespaces []*meridianv1.Namespace) {
	if b.current.canCommit[globalLog] && !next.canCommit[globalLog] {
		b.addRisk(kind, subject, "the global group loses its majority, so nothing can be created, moved or taken over")
	}
	for _, namespace := range namespaces {
		owner := directory.FindGroup(b.directory, namespace.Group)
		if !b.current.canServe(owner, namespace.Policy) || next.canServe(owner, namespace.Policy) {
			continue
		}
		policy, isLostRegion := protocol.FormatPolicy(namespace.Policy), kind == "region" && owner.Region == subject
		stopped := fmt.Sprintf("the %s namespaces of group %s", policy, owner.Name)
		if isLostRegion {
			stopped = fmt.Sprintf("its %s namespaces", policy)
		}
		switch blocker := next.findBlocker(namespace); {
		case blocker == BlockerNoCandidate && len(namespace.FailoverRegions) > 0:
			b.addRisk(kind, subject, fmt.Sprintf("some %s namespaces, such as %s, stop with no takeover, because %s", policy, namespace.Name, blockerTexts[blocker].cause))
		case blocker != "":
			b.addRisk(kind, subject, fmt.Sprintf("%s stop with no takeover, because %s", stopped, blockerTexts[blocker].cause))
		case !isLostRegion && next.canActivateSecondary(namespace):
			b.addRisk(kind, subject, stopped+" stop, and are taken over with only their remote holders")
		case !isLostRegion:
			b.addRisk(kind, subject, stopped+" stop, and are taken over without their locks")
		case next.lacksCopy(namespace):
			b.addRisk(kind, subject, "some of its fast namespaces lose their remote holders too, because no secondary has a complete copy")
		}
	}
}

func (b *builder) addRisk(kind, subject, effect string) {
	index := slices.IndexFunc(b.report.Risks, func(risk Risk) bool { return risk.Kind == kind && risk.Effect == effect })
	if index < 0 {
		b.report.Risks = append(b.report.Risks, Risk{Kind: kind, Subjects: []string{subject}, Effect: effect})
	} else if risk := &b.report.Risks[index]; !slices.Contains(risk.Subjects, subject) {
		risk.Subjects = append(risk.Subjects, subject)
	}
}
