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
func (m *Member) loadHardwareIDs(hasReachedMarker bool) (err error) {
	h := &m.hardware
	h.ownIDs = m.options.FS.ListHardwareIDs()
	if h.storedIDs, err = m.store.ReadHardwareIDs(); err != nil {
		return err
	}
	sharesID := slices.ContainsFunc(h.ownIDs, func(id string) bool { return slices.Contains(h.storedIDs, id) })
	h.isStoreForeign = !sharesID && !hasReachedMarker || slices.Contains(h.storedIDs, foreignStoreID) // Guard UNKNOWN_MACHINE
	h.hasOtherMachine = h.isStoreForeign && len(h.storedIDs) > 0 && !sharesID
	if !h.isStoreForeign || h.isSaved() {
		return nil
	}
	m.environment.Logger().Info("the store is new, or not known to be from this machine", "hardware_ids", h.ownIDs, "stored_hardware_ids", h.storedIDs)
	h.storedIDs = h.getExpectedIDs()
	return m.store.SaveHardwareIDs(h.storedIDs)
}

// IsStoreForeign reports whether an earlier process of this node may still run on another machine, and matter there.
func (m *Member) IsStoreForeign() bool { return m.hardware.isStoreForeign }

// refreshHardwareIDs adopts the store after a recovery, which has superseded the member on any other machine.
func (m *Member) refreshHardwareIDs(now clock.Instant) {
	h := &m.hardware
	if h.isStoreForeign && m.recovery.IsActive() {
		local := m.describeLocal()
		h.isStoreForeign = m.options.IsPredecessorEffective != nil && !m.recovery.IsStoreVerified(local, now) &&
			(!m.recovery.HasAppliedVoteFloor(local) || m.options.IsPredecessorEffective())
		h.hasOtherMachine = h.hasOtherMachine && h.isStoreForeign
	}
	if ids := h.getExpectedIDs(); !h.isSaving && !h.isSaved() {
		h.isSaving = true
		m.runDiskWork("save the hardware IDs", func() error { return m.store.SaveHardwareIDs(ids) }, func() { h.storedIDs, h.isSaving = ids, false })
	}
}
