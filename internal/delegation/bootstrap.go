package delegation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
)

// initialIndex is the log index of the first snapshot.
const initialIndex = 1

// NewState returns the first state of a cluster, whatever the order of cfg.Nodes.
//
// If backup is not nil, the namespaces and the duration come from it instead of
// cfg. They have no owner until every grant of the previous generation, which
// must have been stopped, has expired.
func NewState(cfg *config.Config, backup *meridianv1.Directory) (*State, error) {
	if cfg.Generation > protocol.MaxGeneration {
		return nil, fmt.Errorf("generation (%d) must be at most %d", cfg.Generation, protocol.MaxGeneration)
	}
	duration := cmp.Or(backup.GetDurationMs(), clock.ToMilliseconds(cfg.Timing.DelegationDuration))
	t := &transition{index: initialIndex, State: &State{
		Version:             directory.LatestVersion,
		NamespaceEpochFloor: uint64(cfg.Generation) << protocol.AssignmentBits,
		Directory: &meridianv1.Directory{
			Version: directory.LatestVersion,
			Index:   initialIndex, Generation: cfg.Generation, DurationMs: duration, LongestDurationMs: max(duration, backup.GetLongestDurationMs()),
		},
	}}
	if rejection := t.addTopology(cfg); rejection != nil {
		return nil, errors.New(rejection.Message)
	}
	if backup != nil {
		if err := t.restoreNamespaces(backup); err != nil {
			return nil, fmt.Errorf("restore from backup: %w", err)
		}
		return t.State, nil
	}
	p := newPlacement(t.State, nil)
	for _, namespace := range cfg.Namespaces {
		if err := t.addConfiguredNamespace(namespace, p); err != nil {
			return nil, fmt.Errorf("create namespace %q: %w", namespace.Name, err)
		}
	}
	return t.State, nil
}

func (t *transition) addTopology(cfg *config.Config) *Rejection {
	var voters []*meridianv1.Voter
	for _, name := range cfg.ListVoters() {
		voters = append(voters, newVoter(cfg.FindNode(name)))
	}
	rejection := t.setVoters(voters)
	for _, node := range cfg.Nodes {
		if node.Group != "" && rejection == nil {
			rejection = t.addGroup(node.Group, node.Region)
		}
	}
	t.setFoundingMembers(cfg)
	return rejection
}

func (t *transition) addConfiguredNamespace(namespace config.Namespace, p *placement) (err error) {
	request := &meridianv1.CreateNamespace{Name: namespace.Name, Group: namespace.Group, FailoverRegions: namespace.FailoverRegions}
	if namespace.Policy != "" {
		if request.Policy, err = protocol.ParsePolicy(namespace.Policy); err != nil {
			return err
		}
	}
	if rejection := t.createNamespace(request, p); rejection != nil {
		return errors.New(rejection.Message)
	}
	return nil
}

func (t *transition) restoreNamespaces(backup *meridianv1.Directory) error {
	if t.Directory.Generation <= backup.Generation {
		return fmt.Errorf("generation (%d) must exceed the backup's generation (%d)", t.Directory.Generation, backup.Generation)
	}
	if err := validateDuration(t.Directory.DurationMs); err != nil {
		return err
	}
	t.Restoring = true
	for _, saved := range backup.Namespaces {
		if saved.Deleted {
			continue
		}
		if err := protocol.ValidateNamespace(saved.Name); err != nil {
			return err
		}
		if !slices.Contains(policies, saved.Policy) {
			return fmt.Errorf("policy (%d) of namespace %q is unknown", saved.Policy, saved.Name)
		}
		namespace, rejection := t.insertNamespace(saved.Name, saved.Policy, saved.FailoverRegions)
		if rejection != nil {
			return errors.New(rejection.Message)
		}
		namespace.HomeGroup = cmp.Or(directory.FindGroup(t.Directory, saved.HomeGroup), directory.FindGroup(t.Directory, saved.Group)).GetName()
	}
	return nil
}

func (t *transition) finishRestore() *Rejection {
	if !t.Restoring {
		return rejectPrecondition("no restore is in progress")
	}
	t.Restoring = false
	for _, namespace := range t.Directory.Namespaces {
		if !acceptsNamespaces(directory.FindGroup(t.Directory, namespace.HomeGroup)) {
			continue
		}
		if rejection := t.assignEmptyTable(namespace, namespace.HomeGroup); rejection != nil {
			return rejection
		}
	}
	return nil
}
