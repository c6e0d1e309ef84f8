package delegation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// initialIndex is the log index of the first snapshot.
const initialIndex = 1

// NewState returns the first state of a cluster, whatever the order of cfg.Nodes.
//
// previous describes the cluster that it may replace: a backup, which supplies the
// namespaces and the duration instead of cfg, or an empty directory if nothing is
// known. No namespace has an owner until every grant of that cluster has expired.
// previous is nil only if the caller knows that no earlier cluster exists. That omits
// the wait for its grants, and changes nothing else.
func NewState(cfg *config.Config, previous *meridianv1.Directory) (*State, error) {
	generation := max(cfg.Generation, previous.GetGeneration())
	if generation >= protocol.MaxGeneration {
		return nil, fmt.Errorf("generation (%d) must be below %d, or no tokens are left", generation, protocol.MaxGeneration)
	}
	duration := cmp.Or(min(previous.GetDurationMs(), clock.ToMilliseconds(protocol.MaxDelegationDuration)), clock.ToMilliseconds(cfg.Timing.DelegationDuration))
	if err := validateDuration(duration); err != nil {
		return nil, err
	}
	t := &transition{index: initialIndex, State: &State{
		Version: directory.LatestVersion, Restoring: true, HasNoPredecessor: previous == nil,
		Directory: &meridianv1.Directory{
			Version: directory.LatestVersion, Index: initialIndex, Generation: generation, DurationMs: duration, LongestDurationMs: duration,
			MayReplaceCluster: previous != nil,
		},
	}}
	if fastDuration := previous.GetFastDurationMs(); fastDuration != 0 {
		if err := validateDuration(fastDuration); err != nil {
			return nil, err
		}
		t.setDuration(policyFast, fastDuration)
	}
	if rejection := t.addTopology(cfg); rejection != nil {
		return nil, errors.New(rejection.Message)
	}
	if err := t.addNamespaces(cfg, previous); err != nil {
		return nil, err
	}
	// The first leader completes this with startLog, because founders cannot draw one random ID.
	t.Directory.Recovery = &meridianv1.Recovery{TokenFloor: int64(getGenerationLimit(generation))}
	directory.RaiseRecoveryBounds(t.Directory.Recovery, previous)
	if previous != nil {
		t.Directory.Recovery = directory.OmitPlaceholderGroup(t.Directory.Recovery)
		t.Directory.Recovery.WaitMs = max(t.Directory.Recovery.WaitMs, getMaxValidity(firstVersion)) // The replaced cluster may run any release.
	}
	return t.State, nil
}

func (t *transition) addNamespaces(cfg *config.Config, previous *meridianv1.Directory) error {
	if len(previous.GetVoters()) > 0 {
		if err := t.restoreNamespaces(previous); err != nil {
			return fmt.Errorf("restore from backup: %w", err)
		}
		return nil
	}
	p := newPlacement(t.State, nil)
	for _, namespace := range cfg.Namespaces {
		if err := t.addConfiguredNamespace(namespace, p); err != nil {
			return fmt.Errorf("create namespace %q: %w", namespace.Name, err)
		}
	}
	return nil
}

func (t *transition) addTopology(cfg *config.Config) *Rejection {
	var voters []*meridianv1.Voter
	for _, name := range cfg.ListVoters() {
		voters = append(voters, newVoter(cfg.FindNode(name)))
	}
	rejection := t.setVoters(voters)
	for _, node := range cfg.Nodes {
		for _, group := range node.ListGroups() {
			rejection = cmp.Or(rejection, t.addGroup(group, node.Region))
		}
	}
	t.setFoundingMembers(cfg)
	return rejection
}

func (t *transition) addConfiguredNamespace(namespace config.Namespace, p *placement) (err error) {
	request := &meridianv1.CreateNamespace{Name: namespace.Name, Group: namespace.Group, FailoverRegions: namespace.FailoverRegions}
	maxTTL, err := namespace.ParseMaxTTL()
	if err != nil {
		return err
	}
	request.MaxTtlMs = clock.ToMilliseconds(maxTTL)
	if namespace.Policy != "" {
		if request.Policy, err = protocol.ParsePolicy(namespace.Policy); err != nil {
			return err
		}
	}
	if _, rejection := t.placeNamespace(request.Name, request, p); rejection != nil {
		return errors.New(rejection.Message)
	}
	return nil
}

// restoreDrains ends every drain if no other region could own a namespace.
func (t *transition) restoreDrains(backup *meridianv1.Directory) {
	isDrained := func(group *meridianv1.Group) bool {
		return slices.ContainsFunc(backup.Groups, func(saved *meridianv1.Group) bool { return saved.Region == group.Region && saved.Draining })
	}
	if slices.ContainsFunc(t.Directory.Groups, func(group *meridianv1.Group) bool { return !isDrained(group) }) {
		for _, group := range t.Directory.Groups {
			group.Draining = isDrained(group)
		}
	}
}

// selectRestoredGroup returns the name of saved if that group still exists, else that
// of the least loaded group in its region, else "".
func (p *placement) selectRestoredGroup(saved *meridianv1.Group) string {
	if group := directory.FindGroup(p.state.Directory, saved.GetName()); group != nil {
		return group.Name
	}
	return p.selectLeastLoaded(p.state.listGroups(saved.GetRegion()), func(*meridianv1.Group) bool { return true }).GetName()
}

func (t *transition) restoreNamespaces(backup *meridianv1.Directory) error {
	t.restoreDrains(backup)
	p := newPlacement(t.State, nil)
	for _, saved := range backup.Namespaces {
		if saved.Deleted || isDeleting(saved) && !saved.Move.RequiresNoLocks {
			continue
		}
		if err := protocol.ValidateNamespace(saved.Name); err != nil {
			return err
		}
		if !slices.Contains(policies, saved.Policy) {
			return fmt.Errorf("policy (%d) of namespace %q is unknown", saved.Policy, saved.Name)
		}
		failoverRegions := slices.DeleteFunc(slices.Clone(saved.FailoverRegions), func(region string) bool { return len(t.listGroups(region)) == 0 })
		namespace, rejection := t.insertNamespace(saved.Name, saved.Policy, failoverRegions)
		if rejection != nil {
			return errors.New(rejection.Message)
		}
		if rejection := checkMaxTTL(saved.Name, saved.Policy, saved.MaxTtlMs); rejection != nil {
			return errors.New(rejection.Message)
		}
		namespace.UsesDefaultPolicy, namespace.MaxTtlMs = saved.UsesDefaultPolicy, saved.MaxTtlMs
		namespace.History = restoreHistorySettings(saved.History)
		namespace.TokenWeight = min(saved.TokenWeight, directory.MaxTokenWeight)
		namespace.HomeGroup = cmp.Or(p.selectRestoredGroup(directory.FindGroup(backup, saved.HomeGroup)), p.selectRestoredGroup(directory.FindGroup(backup, saved.Group)))
		p.countNamespace(namespace.HomeGroup)
	}
	return nil
}
