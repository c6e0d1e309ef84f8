package multipath

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/cinderholt/meridian/internal/platform/cpucache"
)

const (
	// SecretSize covers a path's ID and its root key.
	SecretSize = idSize + 32
	idSize     = 8
	// A datagram starts with the path's ID and its number. The last nonceSize bytes of that header are the nonce.
	headerSize = idSize + 8
	nonceSize  = 12
	keySize    = 16
	tagSize    = 16
	// A key seals 2^epochShift datagrams, which is half of RFC 9001's limit for AES-GCM.
	epochShift = 22
)

// Secret identifies and protects the datagrams of one connection. It must be random.
type Secret [SecretSize]byte

// ParseID returns the ID of the path that datagram claims to belong to, or 0 if it is too short.
func ParseID(datagram []byte) uint64 {
	if len(datagram) < overheadSize {
		return 0
	}
	return binary.BigEndian.Uint64(datagram)
}

// The names of the senders, which separate the keys of the two directions.
const (
	clientName  = "client"
	gatewayName = "gateway"
)

// sealer encrypts and authenticates datagrams. It opens each at most once, and none after a later one.
type sealer struct {
	// sentNumber and receivedNumber are those of the latest datagrams. The first has number 1.
	sentNumber, receivedNumber uint64
	// skippedCount counts the numbers below receivedNumber that were not opened.
	skippedCount uint32
	// The keys are derived at their first use. nextReceiveKey spares a forged datagram the derivation.
	sendKey, receiveKey, nextReceiveKey cipher.AEAD
	secret                              Secret
	ownName, peerName                   string
}

// ID returns the part of the secret that is not confidential.
func (s *sealer) ID() uint64 { return binary.BigEndian.Uint64(s.secret[:]) }

func (s *sealer) deriveKey(senderName string, number uint64) cipher.AEAD {
	// These calls fail only for invalid sizes.
	key, _ := hkdf.Expand(sha256.New, s.secret[idSize:], fmt.Sprintf("meridian %s %d", senderName, number>>epochShift), keySize)
	block, _ := aes.NewCipher(key)
	aead, _ := cipher.NewGCM(block)
	return aead
}

// beginDatagram overwrites buffer with the next header. The caller appends the plaintext, and calls sealDatagram.
func (s *sealer) beginDatagram(buffer []byte) []byte {
	if s.sentNumber++; s.sendKey == nil || s.sentNumber%(1<<epochShift) == 0 {
		s.sendKey = s.deriveKey(s.ownName, s.sentNumber)
	}
	return binary.BigEndian.AppendUint64(append(buffer[:0], s.secret[:idSize]...), s.sentNumber)
}

func (s *sealer) sealDatagram(datagram []byte) []byte {
	header := datagram[:headerSize]
	return s.sendKey.Seal(header, header[headerSize-nonceSize:], datagram[headerSize:], header)
}

// openDatagram decrypts in place. It changes no state that matters unless the datagram is valid.
func (s *sealer) openDatagram(datagram []byte) (plaintext []byte, isValid bool) {
	if len(datagram) < overheadSize {
		return nil, false
	}
	number := binary.BigEndian.Uint64(datagram[idSize:])
	epochDifference := number>>epochShift - s.receivedNumber>>epochShift
	if number <= s.receivedNumber || epochDifference > 1 {
		return nil, false
	}
	key := &s.receiveKey
	if epochDifference == 1 {
		key = &s.nextReceiveKey
	}
	if *key == nil {
		*key = s.deriveKey(s.peerName, number)
	}
	header, ciphertext := datagram[:headerSize], datagram[headerSize:]
	plaintext, err := (*key).Open(ciphertext[:0], header[headerSize-nonceSize:], ciphertext, header)
	if err != nil {
		return nil, false
	}
	if epochDifference == 1 {
		s.receiveKey, s.nextReceiveKey = s.nextReceiveKey, nil
	}
	s.skippedCount += uint32(number - s.receivedNumber - 1)
	s.receivedNumber = number
	return plaintext, true
}

// AddKeys adds the current keys to the footprints of receiving and of sending (journal/sparse-path.md).
func (s *sealer) AddKeys(read, write *cpucache.Footprint) {
	read.AddObject(s.receiveKey)
	write.AddObject(s.sendKey)
}
