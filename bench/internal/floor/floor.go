// Package floor measures the least latency that a durable, replicated acquire can
// have: a round trip to the leader, one to a follower, and one fdatasync.
package floor

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/bench/internal/result"
)

const (
	messageSize = 64
	blockSize   = 4 << 10
	blockCount  = 4096
)

// ServeEcho returns to each client what it sends, until ctx ends. It closes listener.
func ServeEcho(ctx context.Context, listener net.Listener) error {
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		connection, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err != nil {
			return err
		}
		go func() {
			defer connection.Close()
			message := make([]byte, messageSize)
			for err == nil {
				if _, err = io.ReadFull(connection, message); err == nil {
					_, err = connection.Write(message)
				}
			}
		}()
	}
}

// Options configures MeasureFloor.
type Options struct {
	// EchoAddress is where ServeEcho listens, on another machine of the region.
	EchoAddress string
	// Directory is on the same kind of disk as the replicas' logs.
	Directory string
	// StartTime delays the first probe. The file is prepared before it.
	StartTime          time.Time
	Duration, Interval time.Duration
}

// Report holds the floor and its parts.
type Report struct {
	Floor     result.Percentiles `json:"floor"`
	RoundTrip result.Percentiles `json:"round_trip"`
	Sync      result.Percentiles `json:"fdatasync"`
}

// MeasureFloor sends one probe per interval. A probe is timed from its actual
// start, so a stall counts once: the error is towards a lower floor.
func MeasureFloor(ctx context.Context, options Options) (Report, error) {
	if options.Interval <= 0 || options.Duration < options.Interval {
		return Report{}, fmt.Errorf("interval (%v) must be positive and at most the duration (%v)", options.Interval, options.Duration)
	}
	file, err := createZeroedFile(options.Directory)
	if err != nil {
		return Report{}, err
	}
	defer file.Close()
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", options.EchoAddress)
	if err != nil {
		return Report{}, err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()

	block := make([]byte, blockSize)
	rand.Read(block)
	var total, roundTrips, syncs result.Histogram
	var probeCount int64
	exchangeMessage := func() error {
		_, err := connection.Write(block[:messageSize])
		if err == nil {
			_, err = io.ReadFull(connection, block[:messageSize])
		}
		return err
	}
	syncBlock := func() error {
		_, err := file.WriteAt(block, probeCount%blockCount*blockSize)
		return errors.Join(err, unix.Fdatasync(int(file.Fd())))
	}
	load.SleepUntil(ctx, options.StartTime)
	ticks := time.Tick(options.Interval)
	for start := time.Now(); err == nil && time.Since(start) < options.Duration; probeCount++ {
		<-ticks
		err = timeCall(&total, func() error {
			return errors.Join(timeCall(&roundTrips, exchangeMessage), timeCall(&roundTrips, exchangeMessage), timeCall(&syncs, syncBlock))
		})
	}
	return Report{total.ComputePercentiles(), roundTrips.ComputePercentiles(), syncs.ComputePercentiles()}, err
}

func timeCall(histogram *result.Histogram, call func() error) error {
	start := time.Now()
	err := call()
	histogram.Record(time.Since(start))
	return err
}

// createZeroedFile returns an unlinked file whose blocks are written and synced, so
// that overwriting one changes no metadata.
func createZeroedFile(directory string) (*os.File, error) {
	file, err := os.CreateTemp(directory, "meridian-floor-")
	if err != nil {
		return nil, err
	}
	zeros := make([]byte, blockSize)
	for index := 0; index < blockCount && err == nil; index++ {
		_, err = file.Write(zeros)
	}
	if err := errors.Join(err, os.Remove(file.Name()), file.Sync()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
