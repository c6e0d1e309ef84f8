package formats

import (
	"bytes"
	"encoding/binary"

	"github.com/cinderholt/meridian/internal/global/delegation"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
)

// ReplayRegional returns the snapshot that this release reaches from t.Before by t.Entry.
func (t *Transition) ReplayRegional() ([]byte, error) {
	var decoder lockstate.SnapshotDecoder
	if _, err := decoder.Write(t.Before); err != nil {
		return nil, err
	}
	state, err := decoder.FinishState(0)
	if err != nil {
		return nil, err
	}
	index, _ := binary.Uvarint(t.Index)
	if err := state.Apply(&lockstate.Context{Index: index, GetGatewayID: func(string) lockstate.GatewayID { return 1 }}, t.Entry); err != nil {
		return nil, err
	}
	var after bytes.Buffer
	err = state.CaptureSnapshot()(&after)
	return after.Bytes(), err
}

// ReplayGlobal is ReplayRegional for a transition of the global log.
func (t *Transition) ReplayGlobal() ([]byte, error) {
	command, err := delegation.DecodeCommand(t.Entry)
	if err != nil {
		return nil, err
	}
	state, err := delegation.DecodeState(t.Before)
	if err != nil {
		return nil, err
	}
	index, _ := binary.Uvarint(t.Index)
	return delegation.EncodeState(state.Apply(index, command).State)
}
