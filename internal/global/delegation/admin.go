package delegation

import (
	"cmp"
	"errors"
	"fmt"
	"hash/fnv"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// maxCallHashCount bounds the successful admin calls whose repetition is recognized.
const maxCallHashCount = 4096

// NewAdminCommand validates an operator's call and returns its command. What
// depends on the directory is checked when the command is applied.
func (c *Coordinator) NewAdminCommand(state *State, cfg *config.Config, call *peerpb.AdminCall, now clock.Instant) (*Command, *Rejection) {
	if err := validateAdminRequest(call.Request); err != nil {
		return nil, newRejection(meridianv1.Status_STATUS_INVALID_ARGUMENT, "%v", err)
	}
	regions := slices.Concat(call.Request.GetCreateNamespace().GetFailoverRegions(), call.Request.GetSetFailoverRegions().GetFailoverRegions())
	for i, region := range regions {
		if slices.Contains(regions[:i], region) {
			return nil, newRejection(meridianv1.Status_STATUS_INVALID_ARGUMENT, "failover_regions lists %q twice", region)
		}
	}
	founders, rejection := state.selectFounders(cfg, call.Request.GetAddGroup())
	if rejection != nil {
		return nil, rejection
	}
	if call.Request.GetAttestDestroyed().GetGroup() != "" && state.Version < tokenRangeVersion {
		return nil, rejectPrecondition("a single group can be attested only once every node is upgraded")
	}
	if call.Request.GetSetFailoverRegions() != nil && state.Version < failoverVersion {
		return nil, rejectPrecondition("failover regions can be changed only once every node is upgraded")
	}
	if protocol.UsesFastPolicy(call.Request) && state.Version < directory.FastPolicyVersion {
		return nil, rejectPrecondition(`the policy "fast" can be used only once every node is upgraded`)
	}
	if protocol.SetsHistory(call.Request) && state.Version < historyVersion {
		return nil, rejectPrecondition("a namespace can have a history only once every node is upgraded")
	}
	if protocol.SetsMaxTTL(call.Request) && !state.HasResidualValidity() {
		return nil, rejectPrecondition("a namespace can have a maximum TTL only once every node is upgraded")
	}
	if rejection := cmp.Or(state.checkBulkCreation(call.Request.GetCreateNamespace()), state.checkLongPrefixCreation(call.Request.GetCreateNamespace())); rejection != nil {
		return nil, rejection
	}
	if deletion := call.Request.GetDeleteNamespace(); deletion != nil && !deletion.Force && state.Version < conditionalDeletionVersion {
		return nil, rejectPrecondition("nothing was deleted: until every node is upgraded, a deletion could end a lock that is granted meanwhile")
	}
	// Checked here, because voters of format version 1 would accept the entry.
	if groups := state.listGroups(call.Request.GetDrainRegion().GetRegion()); len(groups) > 0 &&
		!slices.ContainsFunc(groups, func(group *meridianv1.Group) bool { return !group.Destroyed }) {
		return nil, rejectPrecondition("region %q is attested as destroyed: remove its groups, and add it again with empty disks", groups[0].Region)
	}
	original := &peerpb.AdminCall{Id: call.Id, Gateway: call.Gateway, Request: call.Request}
	return &Command{Action: &Command_Admin{&AdminCommand{Call: original, Renewing: c.listRenewingLeases(state, now), Founders: founders}}}, nil
}

func validateAdminRequest(request *meridianv1.AdminRequest) error {
	if err := protocol.ValidateRequest(&meridianv1.Request{Id: 1, Operation: meridianv1.Operation_OPERATION_ADMIN, Admin: request}); err != nil {
		return err
	}
	switch action := request.Action.(type) {
	case *meridianv1.AdminRequest_CreateNamespace:
		if action.CreateNamespace.GetRegion() == "" && action.CreateNamespace.GetGroup() == "" {
			return errors.New("create_namespace must set region or group")
		}
	case *meridianv1.AdminRequest_MoveNamespace:
		if move := action.MoveNamespace; move.GetRegion() == "" && move.GetGroup() == "" && move.GetPolicy() == meridianv1.Policy_POLICY_UNSPECIFIED && !protocol.SetsMaxTTL(request) {
			return errors.New("move_namespace must set region, group, policy or max_ttl_ms")
		}
	case *meridianv1.AdminRequest_AddGroup:
		if action.AddGroup.GetName() == "" || action.AddGroup.GetRegion() == "" {
			return errors.New("add_group must set name and region")
		}
	case *meridianv1.AdminRequest_AttestDestroyed:
		subjects := []string{action.AttestDestroyed.GetVoter(), action.AttestDestroyed.GetGroup(), action.AttestDestroyed.GetRegion()}
		if len(slices.DeleteFunc(subjects, func(subject string) bool { return subject == "" })) != 1 {
			return errors.New("attest_destroyed must set exactly one of voter, group and region")
		}
	case *meridianv1.AdminRequest_SetDuration:
		if policy := action.SetDuration.GetPolicy(); policy != meridianv1.Policy_POLICY_UNSPECIFIED && policy != policyFast {
			return fmt.Errorf(`policy %q has the delegation duration: only "fast" has a duration of its own`, protocol.FormatPolicy(policy))
		}
		return validateDuration(action.SetDuration.GetDurationMs())
	}
	return nil
}

func validateDuration(milliseconds uint32) error {
	if duration := clock.FromMilliseconds(milliseconds); duration < protocol.MinSessionTTL || duration > protocol.MaxDelegationDuration {
		return fmt.Errorf("the delegation duration (%s) must be from %s to %s", duration, protocol.MinSessionTTL, protocol.MaxDelegationDuration)
	}
	return nil
}

func hashCall(call *peerpb.AdminCall) uint64 {
	hash := fnv.New64a()
	fmt.Fprintf(hash, "%d %s", call.GetId(), call.GetGateway())
	return hash.Sum64()
}

// HasExecutedCall reports whether call is one of the last maxCallHashCount that succeeded.
func (s *State) HasExecutedCall(call *peerpb.AdminCall) bool {
	return slices.Contains(s.GetCallHashes(), hashCall(call))
}

// MayHaveForgottenCall reports whether HasExecutedCall can be false for a call that succeeded in the last entryCount entries.
func (s *State) MayHaveForgottenCall(entryCount int) bool {
	return min(entryCount, len(s.GetCallHashes())) >= maxCallHashCount
}

// applyAdminCommand records a successful call, so that a later leader can report its outcome.
// The log of an earlier release can have several copies of one call.
func (t *transition) applyAdminCommand(command *AdminCommand) *Rejection {
	if t.HasExecutedCall(command.Call) {
		return nil
	}
	t.CallHashes = append(t.CallHashes[max(len(t.CallHashes)+1-maxCallHashCount, 0):], hashCall(command.Call))

	request := command.Call.GetRequest()
	if t.Restoring && (request.GetCreateNamespace() != nil || request.GetDeleteNamespace() != nil || request.GetMoveNamespace() != nil) {
		return t.rejectDuringRecovery()
	}
	switch action := request.GetAction().(type) {
	case *meridianv1.AdminRequest_CreateNamespace:
		return t.createNamespaces(action.CreateNamespace, newPlacement(t.State, command.Renewing))
	case *meridianv1.AdminRequest_DeleteNamespace:
		return t.deleteNamespace(action.DeleteNamespace)
	case *meridianv1.AdminRequest_MoveNamespace:
		return t.moveNamespace(action.MoveNamespace, newPlacement(t.State, command.Renewing))
	case *meridianv1.AdminRequest_SetFailoverRegions:
		return t.setFailoverRegions(action.SetFailoverRegions)
	case *meridianv1.AdminRequest_SetHistory:
		return t.setHistory(action.SetHistory)
	case *meridianv1.AdminRequest_DrainRegion:
		return t.drainRegion(action.DrainRegion)
	case *meridianv1.AdminRequest_AddGroup:
		return t.addGroup(action.AddGroup.Name, action.AddGroup.Region, command.Founders...)
	case *meridianv1.AdminRequest_RemoveGroup:
		return t.removeGroup(action.RemoveGroup.Name)
	case *meridianv1.AdminRequest_AttestDestroyed:
		return t.attestDestroyed(action.AttestDestroyed)
	case *meridianv1.AdminRequest_SetDuration:
		return t.applySetDuration(action.SetDuration)
	default:
		return newRejection(meridianv1.Status_STATUS_INVALID_ARGUMENT, "admin action %T does not change the directory", action)
	}
}
