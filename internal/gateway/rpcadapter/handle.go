package rpcadapter

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// A handle is the unpadded base64url form of: version (1 byte), session ID (8),
// incarnation (8), TTL (4), namespace, and the CRC-32 of all that (4). It is not
// a secret: the owner checks the caller's identity.
const (
	handleVersion    = 1
	handleHeaderSize = 21
)

// session is the content of a handle.
type session struct {
	id              uint64
	incarnation     uint64
	ttlMilliseconds uint32
	namespace       string
}

func (s session) formatHandle() string {
	data := binary.BigEndian.AppendUint64([]byte{handleVersion}, s.id)
	data = binary.BigEndian.AppendUint64(data, s.incarnation)
	data = binary.BigEndian.AppendUint32(data, s.ttlMilliseconds)
	data = append(data, s.namespace...)
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

func parseHandle(handle string) (session, error) {
	data, err := base64.RawURLEncoding.DecodeString(handle)
	end := len(data) - crc32.Size
	if err != nil || end <= handleHeaderSize || data[0] != handleVersion || binary.BigEndian.Uint32(data[end:]) != crc32.ChecksumIEEE(data[:end]) {
		return session{}, newArgumentError("session (%.128q) must be a handle from OpenSession", handle)
	}
	return session{
		id:              binary.BigEndian.Uint64(data[1:]),
		incarnation:     binary.BigEndian.Uint64(data[9:]),
		ttlMilliseconds: binary.BigEndian.Uint32(data[17:]),
		namespace:       string(data[handleHeaderSize:end]),
	}, nil
}

func (s session) newCommand(operation meridianv1.Operation) *meridianv1.Request {
	return &meridianv1.Request{Operation: operation, Namespace: s.namespace, SessionId: s.id, Incarnation: s.incarnation}
}

// lockCall is a call in which a session acts on a lock.
type lockCall interface {
	GetSession() string
	GetLock() string
}

// buildLockCommand returns a command with the session and the lock names of call.
func buildLockCommand(operation meridianv1.Operation, call lockCall, additionalLocks []string) (*meridianv1.Request, error) {
	owner, err := parseHandle(call.GetSession())
	if err != nil {
		return nil, err
	}
	names := append([]string{call.GetLock()}, additionalLocks...)
	for i, path := range names {
		var namespace string
		if namespace, names[i], err = protocol.SplitPath(path); err != nil {
			return nil, newArgumentError("%v", err)
		}
		if namespace != owner.namespace {
			return nil, newArgumentError("lock %q must be in the session's namespace, %q", path, owner.namespace)
		}
	}
	request := owner.newCommand(operation)
	request.Name, request.AdditionalNames = names[0], names[1:]
	return request, nil
}
