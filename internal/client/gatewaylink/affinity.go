package gatewaylink

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"strconv"
	"sync"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// maxLinksPerHostID keeps a process with thousands of clients from dialing one gateway with all of them.
	maxLinksPerHostID = 64
	// maxHostIDLength leaves room for the suffix of reserveHostID.
	maxHostIDLength = protocol.MaxLabelLength - 8
)

// hostIDs counts this process's open links.
var hostIDs = struct {
	sync.Mutex
	linkCounts map[string]int
}{linkCounts: map[string]int{}}

// reserveHostID returns base, with the lowest suffix that fewer than maxLinksPerHostID links use.
func reserveHostID(base string) (id string, release func()) {
	hostIDs.Lock()
	defer hostIDs.Unlock()
	id = base
	for suffix := 1; hostIDs.linkCounts[id] == maxLinksPerHostID; suffix++ {
		id = base + "/" + strconv.Itoa(suffix)
	}
	hostIDs.linkCounts[id]++
	return id, func() {
		hostIDs.Lock()
		defer hostIDs.Unlock()
		if hostIDs.linkCounts[id]--; hostIDs.linkCounts[id] == 0 {
			delete(hostIDs.linkCounts, id)
		}
	}
}

// sortByAffinity is rendezvous hashing: the clients of a host agree on the order without
// coordination, and the hosts of a failed gateway spread over all the others.
func sortByAffinity(addresses []gatewayAddress, hostID string) {
	slices.SortFunc(addresses, func(a, b gatewayAddress) int {
		first, second := sha256.Sum256([]byte(hostID+" "+a.resolved)), sha256.Sum256([]byte(hostID+" "+b.resolved))
		return bytes.Compare(first[:], second[:])
	})
}

// encodeHostDescription returns the item that lets the gateway of c redirect it, or nil for a host agent.
func (d *dialer) encodeHostDescription(c *connection) []byte {
	if c.address.isLocal() {
		return nil
	}
	host := &meridianv1.Host{Id: d.config.HostID}
	if remote := c.socket.RemoteAddr(); remote != nil && !d.config.OnlyListedEndpoints {
		host.DialedAddress = remote.String()
	}
	return protocol.AppendItem(nil, &meridianv1.Request{
		Id: clientcore.HandshakeID, Operation: meridianv1.Operation_OPERATION_DESCRIBE_HOST, Host: host,
	})
}
