package directory

import (
	"fmt"
	"slices"
	"strings"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// PlaceholderGroup is not a valid name of a group. A round awaits it while
// nodes that the configuration file omits may have unexpired grants.
const PlaceholderGroup = "(unlisted nodes)"

// IsPlaceholderGroup reports whether group is the entry of PlaceholderGroup.
func IsPlaceholderGroup(group *meridianv1.RecoveryGroup) bool { return group.Name == PlaceholderGroup }

// OmitPlaceholderGroup returns a copy of recovery without the entry of PlaceholderGroup.
func OmitPlaceholderGroup(recovery *meridianv1.Recovery) *meridianv1.Recovery {
	if recovery = recovery.CloneVT(); recovery != nil {
		recovery.Groups = slices.DeleteFunc(recovery.Groups, IsPlaceholderGroup)
	}
	return recovery
}

// FindRecoveryGroup returns the entry of the group called name, or nil.
func FindRecoveryGroup(recovery *meridianv1.Recovery, name string) *meridianv1.RecoveryGroup {
	return findFirst(recovery.GetGroups(), func(group *meridianv1.RecoveryGroup) bool { return group.Name == name })
}

// AwaitGroup adds a group to recovery, unless it is listed.
func AwaitGroup(recovery *meridianv1.Recovery, name, region string) {
	index, found := slices.BinarySearchFunc(recovery.Groups, name, func(group *meridianv1.RecoveryGroup, name string) int {
		return strings.Compare(group.Name, name)
	})
	if !found {
		recovery.Groups = slices.Insert(recovery.Groups, index, &meridianv1.RecoveryGroup{Name: name, Region: region})
	}
}

// MergeRecovery makes recovery await every group, and exceed the wait and the tokens, of other.
func MergeRecovery(recovery, other *meridianv1.Recovery) {
	recovery.WaitMs, recovery.TokenFloor = max(recovery.WaitMs, other.GetWaitMs()), max(recovery.TokenFloor, other.GetTokenFloor())
	for _, group := range other.GetGroups() {
		AwaitGroup(recovery, group.Name, group.Region)
	}
}

// RaiseRecoveryBounds makes recovery cover every grant that previous allows or awaits.
// previous is a backup, a group's view, or the directory that recovery starts from.
func RaiseRecoveryBounds(recovery *meridianv1.Recovery, previous *meridianv1.Directory) {
	unfinished := previous.GetRecovery()
	MergeRecovery(recovery, &meridianv1.Recovery{
		WaitMs:     max(previous.GetLongestDurationMs(), unfinished.GetWaitMs()),
		TokenFloor: max(previous.GetTokenLimit(), unfinished.GetTokenFloor()),
		Groups:     ListAwaitedGroups(unfinished),
	})
	for _, group := range previous.GetGroups() {
		if !group.Destroyed {
			AwaitGroup(recovery, group.Name, group.Region)
		}
	}
}

// ListAwaitedGroups returns the groups of recovery that have not reported.
func ListAwaitedGroups(recovery *meridianv1.Recovery) []*meridianv1.RecoveryGroup {
	return slices.DeleteFunc(slices.Clone(recovery.GetGroups()), (*meridianv1.RecoveryGroup).GetReported)
}

// ListUnregisteredGroups returns the names of the groups that have reported to the recovery of current, and must still register.
// Reports arrive at different times, so only the registrations show that all groups were in this log at one instant.
func ListUnregisteredGroups(current *meridianv1.Directory) (names []string) {
	for _, group := range current.GetGroups() {
		if group.LogId == 0 && !group.Destroyed && FindRecoveryGroup(current.Recovery, group.Name).GetReported() {
			names = append(names, group.Name)
		}
	}
	return names
}

// DescribeRecovery tells a client or an operator what recovery waits for.
func DescribeRecovery(recovery *meridianv1.Recovery) string {
	const cause = "the cluster is starting or recovering, and waits "
	var names []string
	for _, group := range ListAwaitedGroups(recovery) {
		names = append(names, group.Name)
	}
	if len(names) > 0 {
		return cause + "for a report from these groups: " + strings.Join(names, ", ")
	}
	return cause + fmt.Sprintf("%s plus clock drift for earlier grants to expire", clock.FromMilliseconds(recovery.GetWaitMs()).Round(time.Second))
}
