package replication

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

var chunkSizesByName = map[string]int{"one chunk": 1 << 20, "many chunks": testChunkSize}

// corruptSnapshotFile changes one byte of the state in the snapshot file.
func (n *testNode) corruptSnapshotFile() {
	data, err := n.fs.ReadFile("/store/snapshot")
	require.NoError(n.t, err)
	file, err := n.fs.Open("/store/snapshot")
	require.NoError(n.t, err)
	_, err = file.WriteAt([]byte("!"), int64(bytes.LastIndex(data, []byte("    "))))
	require.NoError(n.t, err)
	require.NoError(n.t, file.Close())
}

func TestLeaderSendsNoCorruptSnapshotDataAndReplacesTheFile(t *testing.T) {
	for name, chunkSize := range chunkSizesByName {
		t.Run(name, func(t *testing.T) {
			g, leader, lagging := startLaggingGroup(t)
			leader.member.options.Tuning.SnapshotChunkSize = chunkSize
			g.runUntil(func() bool { return leader.member.sender.file != nil })
			leader.corruptSnapshotFile()
			g.interceptMessage = func(envelope *peerpb.Envelope) bool {
				encoded, err := envelope.MarshalVT()
				require.NoError(t, err)
				require.False(t, bytes.Contains(encoded, []byte(" !  ")), "a message has the corrupt byte")
				return true
			}
			lagging.requireCatchUp(leader)
			leader.restartMember()
			require.Equal(t, lagging.state, leader.state, "the state that the leader loads from its disk")
		})
	}
}

func TestReceiverDiscardsASnapshotWithAWrongChecksum(t *testing.T) {
	for name, chunkSize := range chunkSizesByName {
		t.Run(name, func(t *testing.T) {
			g, leader, lagging := startLaggingGroup(t)
			leader.member.options.Tuning.SnapshotChunkSize = chunkSize
			g.interceptMessage = func(envelope *peerpb.Envelope) bool {
				message := envelope.GetReplication()
				snapshot := message.GetRaft().GetSnapshot()
				for _, data := range [][]byte{snapshot.GetData(), snapshot.GetFirstChunk().GetData(), message.GetSnapshotChunk().GetData()} {
					if len(data) > 0 {
						data[len(data)-1] = '!'
					}
				}
				return true
			}
			g.runFor(10 * time.Second)
			require.Zero(t, len(lagging.state))
			g.interceptMessage = nil
			lagging.requireCatchUp(leader)
		})
	}
}
