package replication

import (
	"slices"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

// foreignStoreID is among the hardware IDs of a foreign store, so that it stays foreign through a restart.
const foreignStoreID = "foreign"

// hardwareState tells a reboot from a start on another machine, beside which the node's earlier process may still run.
type hardwareState struct {
	ownIDs, storedIDs        []string
	isStoreForeign, isSaving bool
	// hasOtherMachine is recovery.Local.HasOtherMachine. Without it, a foreign store also records ownIDs.
	hasOtherMachine bool
	// isMatchedOnlyByID is set from a start at which only a stored ID or an expired marker identifies the machine, until the activation.
	isMatchedOnlyByID bool
}

// getExpectedIDs returns what the store must record.
func (h *hardwareState) getExpectedIDs() []string {
	switch {
	case !h.isStoreForeign:
		return h.ownIDs
	case h.hasOtherMachine:
		return []string{foreignStoreID}
	default:
		return append([]string{foreignStoreID}, h.ownIDs...)
	}
}

func (h *hardwareState) isSaved() bool {
	return !h.isSaving && slices.Equal(h.storedIDs, h.getExpectedIDs())
}

// loadHardwareIDs tolerates an added or removed network interface. Without a shared ID,
// only a marker shows that the store was last used on this machine.
func (m *Member) loadHardwareIDs(hasReachedMarker, isMarkerCurrent bool) (err error) {
	h := &m.hardware
	h.ownIDs = m.options.FS.ListHardwareIDs()
	if h.storedIDs, err = m.store.ReadHardwareIDs(); err != nil {
		return err
	}
	sharesID := slices.ContainsFunc(h.ownIDs, func(id string) bool { return slices.Contains(h.storedIDs, id) })
	h.isStoreForeign = !sharesID && !hasReachedMarker || slices.Contains(h.storedIDs, foreignStoreID) // Guard UNKNOWN_MACHINE
	h.hasOtherMachine = h.isStoreForeign && len(h.storedIDs) > 0 && !sharesID
	h.isMatchedOnlyByID = (sharesID || hasReachedMarker) && !isMarkerCurrent // Guard SOLE_EXPIRED_MARKER: a clone may have served since.
	if !h.isStoreForeign || h.isSaved() {
		return nil
	}
	m.environment.Logger().Info("the store is new, or not known to be from this machine", "hardware_ids", h.ownIDs, "stored_hardware_ids", h.storedIDs)
	h.storedIDs = h.getExpectedIDs()
	return m.store.SaveHardwareIDs(h.storedIDs)
}

// IsStoreForeign reports whether an earlier process of this node may still run on another machine, and matter there.
func (m *Member) IsStoreForeign() bool {
	return m.hardware.isStoreForeign || m.marker.value.MayHaveClone
}

// suspectClone precedes each recovery without a valid marker. It may supersede a process on a machine with the same
// hardware ID, which no store would show. That matters only for a member whose superseded process can still act.
func (m *Member) suspectClone() {
	m.marker.value.MayHaveClone = m.options.IsPredecessorEffective != nil && !m.environment.Config().TrustsHardwareIDs()
}

// isPredecessorEffective reports whether a process that this active member may have superseded can still act.
func (m *Member) isPredecessorEffective(now clock.Instant) bool {
	local := m.describeLocal()
	return m.options.IsPredecessorEffective != nil && !m.recovery.IsOnlyProcess(local, now) &&
		(!m.recovery.HasAppliedVoteFloor(local) || m.options.IsPredecessorEffective())
}

// refreshHardwareIDs adopts the store after a recovery, which has superseded the member on any other machine.
func (m *Member) refreshHardwareIDs(now clock.Instant) {
	h := &m.hardware
	if m.IsStoreForeign() && m.recovery.IsActive() && !m.isPredecessorEffective(now) {
		h.isStoreForeign, h.hasOtherMachine, m.marker.value.MayHaveClone = false, false, false
	}
	if ids := h.getExpectedIDs(); !h.isSaving && !h.isSaved() {
		h.isSaving = true
		m.runDiskWork("save the hardware IDs", func() error { return m.store.SaveHardwareIDs(ids) }, func() { h.storedIDs, h.isSaving = ids, false })
	}
}
