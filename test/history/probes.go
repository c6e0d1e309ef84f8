package history

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net"
	"time"

	"github.com/cinderholt/meridian/internal/platform/retry"
)

// A probe is a ClockProbe record in one UDP datagram. The reference clock
// returns it with Name and ReferenceTime set, so a late reply keeps its own Call.
const (
	clockProbeInterval = 100 * time.Millisecond
	clockProbeTimeout  = time.Second
	firstProbeTimeout  = 5 * time.Second
	maxClockProbeSize  = 512
)

// ServeClock answers probes until socket is closed.
func ServeClock(socket net.PacketConn, clock Clock) error {
	referenceID, buffer := rand.Text()[:8], make([]byte, maxClockProbeSize)
	for {
		size, sender, err := socket.ReadFrom(buffer)
		if err != nil {
			return err
		}
		if probe := new(Record); json.Unmarshal(buffer[:size], probe) == nil {
			probe.Name, probe.ReferenceTime = referenceID, clock.Now()
			_, _ = socket.WriteTo([]byte(probe.String()), sender) // The sender probes again.
		}
	}
}

// StartClockProbes records probes of the reference clock at address until the
// caller calls stop. It fails unless the reference clock answers.
func StartClockProbes(address string, clock Clock, writeRecord func(*Record)) (stop func(), err error) {
	socket, err := net.Dial("udp", address)
	if err != nil {
		return nil, err
	}
	recordProbe := func() error {
		probe, err := exchangeClockProbe(socket, clock)
		if err == nil {
			writeRecord(probe)
		}
		return err
	}
	firstCtx, cancelFirst := context.WithTimeout(context.Background(), firstProbeTimeout)
	defer cancelFirst()
	if err := retry.RunUntilSuccess(firstCtx, clockProbeInterval, recordProbe); err != nil {
		socket.Close()
		return nil, fmt.Errorf("the reference clock at %s does not answer: %w", address, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		defer socket.Close()
		for ctx.Err() == nil {
			retry.Sleep(ctx, clockProbeInterval)
			_ = recordProbe() // A missing probe only widens the tolerance.
		}
	}()
	return func() {
		cancel()
		<-stopped
	}, nil
}

func exchangeClockProbe(socket net.Conn, clock Clock) (*Record, error) {
	if err := socket.SetDeadline(time.Now().Add(clockProbeTimeout)); err != nil {
		return nil, err
	}
	request := &Record{Kind: ClockProbe, Outcome: OK, Call: clock.Now()}
	if _, err := socket.Write([]byte(request.String())); err != nil {
		return nil, err
	}
	for buffer := make([]byte, maxClockProbeSize); ; {
		size, err := socket.Read(buffer)
		if err != nil {
			return nil, err
		}
		if reply := new(Record); json.Unmarshal(buffer[:size], reply) == nil && reply.Call == request.Call {
			reply.Return = clock.Now()
			return reply, nil
		}
	}
}
