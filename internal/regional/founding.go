package regional

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/consensus/replication"
	"github.com/cinderholt/meridian/internal/consensus/storage"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
)

// GetStoreDirectory returns the directory of node's replica of group.
func GetStoreDirectory(node *config.Node, group string) string {
	if group == node.Group {
		return filepath.Join(node.DataDirectory, "regional")
	}
	return filepath.Join(node.DataDirectory, group+"-regional")
}

// Initialize makes node a founding member of each of its groups that has no store yet.
// It fails if all of them have one.
func Initialize(fs vfs.FS, cfg *config.Config, node *config.Node) error {
	return visitNewStores(node, func(group string) error { return createStore(fs, cfg, node, group, cfg.ListReplicas(group)) })
}

// CheckUninitialized returns the error with which Initialize would reject node, and formats nothing.
func CheckUninitialized(fs vfs.FS, cfg *config.Config, node *config.Node) error {
	return visitNewStores(node, func(group string) error {
		return replication.CheckUninitialized(fs, GetStoreDirectory(node, group), newStoreIdentity(cfg, node, group))
	})
}

// CheckNoEarlierCluster fails if any replica of node has, or has had, a store.
func CheckNoEarlierCluster(fs vfs.FS, cfg *config.Config, node *config.Node) (err error) {
	for _, group := range node.ListGroups() {
		err = errors.Join(err, replication.CheckNoEarlierCluster(fs, GetStoreDirectory(node, group), newStoreIdentity(cfg, node, group)))
	}
	return err
}

func newStoreIdentity(cfg *config.Config, node *config.Node, group string) storage.Identity {
	return storage.Identity{Cluster: cfg.Cluster, Generation: cfg.Generation, Group: group, Node: node.Name}
}

// visitNewStores calls visit for each group of node. It ignores replication.ErrInitialized unless every call returns it.
func visitNewStores(node *config.Node, visit func(group string) error) error {
	var rejections []error
	for _, group := range node.ListGroups() {
		if err := visit(group); errors.Is(err, replication.ErrInitialized) {
			rejections = append(rejections, err)
		} else if err != nil {
			return err
		}
	}
	if len(rejections) < len(node.ListGroups()) {
		return nil
	}
	return errors.Join(rejections...)
}

// FoundingError stops a replica that has no store, once it must found its group.
// Its host must close it, call CreateStore, and open it again.
type FoundingError struct {
	group    string
	founders []string
}

func (e *FoundingError) Error() string {
	return fmt.Sprintf("the store of group %s must be created with the members %v", e.group, e.founders)
}

// CreateStore has the effect of Initialize on that one group.
func (e *FoundingError) CreateStore(fs vfs.FS, cfg *config.Config, node *config.Node) error {
	return createStore(fs, cfg, node, e.group, e.founders)
}

// checkFounding may act on an outdated directory. The new store then equals the earliest image
// of the lost one, and recovers as any restored disk does.
func (r *Replica) checkFounding() {
	if !r.member.IsEmpty() {
		return
	}
	current := r.directory.Current()
	group := directory.FindGroup(current, r.group)
	founders := group.GetFounders()
	if awaited := directory.FindRecoveryGroup(current.GetRecovery(), r.group); group == nil && awaited != nil && !awaited.Reported {
		// A recovering global log awaits every configured group, and cannot add this one until it has reported.
		founders = r.environment.Config().ListReplicas(r.group)
	}
	if slices.Contains(founders, r.environment.Node().Name) {
		r.environment.Fail(&FoundingError{r.group, founders})
	}
}

// isGroupListed is false while the founders come from each node's configuration file, which a reload can change.
func (r *Replica) isGroupListed() bool {
	return directory.FindGroup(r.directory.Current(), r.group) != nil
}

func createStore(fs vfs.FS, cfg *config.Config, node *config.Node, group string, founders []string) error {
	var state bytes.Buffer
	if err := lockstate.NewFoundingState().CaptureSnapshot()(&state); err != nil {
		return err
	}
	return replication.Initialize(fs, GetStoreDirectory(node, group), newStoreIdentity(cfg, node, group), founders, state.Bytes())
}
