package replication

import "slices"

// hardwareState tells a reboot from a copy of the store on another machine, whose original may still run.
type hardwareState struct{ ownIDs, storedIDs []string }

// isStoreForeign tolerates an added or removed network interface.
func (h hardwareState) isStoreForeign() bool {
	return len(h.ownIDs) > 0 && len(h.storedIDs) > 0 && !slices.ContainsFunc(h.ownIDs, func(id string) bool { return slices.Contains(h.storedIDs, id) })
}

func (m *Member) loadHardwareIDs() (err error) {
	m.hardware.ownIDs = m.options.FS.ListHardwareIDs()
	if m.hardware.storedIDs, err = m.store.ReadHardwareIDs(); m.hardware.isStoreForeign() {
		m.environment.Logger().Warn("the store is from another machine, so this member needs every other member, a leader, or `meridian attest disk-current`",
			"hardware_ids", m.hardware.ownIDs, "stored_hardware_ids", m.hardware.storedIDs)
	}
	return err
}

// saveHardwareIDs follows a recovery, which has superseded the member on any other machine.
func (m *Member) saveHardwareIDs() {
	if ids := m.hardware.ownIDs; !slices.Equal(ids, m.hardware.storedIDs) {
		m.hardware.storedIDs = ids
		m.runDiskWork("save the hardware IDs", func() error { return m.store.SaveHardwareIDs(ids) }, func() {})
	}
}
