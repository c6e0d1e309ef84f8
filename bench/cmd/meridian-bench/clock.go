package main

import (
	"github.com/cinderholt/meridian/bench/internal/result"
	"github.com/cinderholt/meridian/test/history"
)

// startClockAlignment probes the reference clock at address, if there is one. alignResult
// stops that, moves the worker's history to the reference clock, and records the error.
func startClockAlignment(address string) (alignResult func(*result.Result) error, err error) {
	if address == "" {
		return func(*result.Result) error { return nil }, nil
	}
	var probes []*history.Record
	stopProbes, err := history.StartClockProbes(address, history.NewClock(), func(probe *history.Record) { probes = append(probes, probe) })
	return func(measured *result.Result) error {
		stopProbes()
		offset, maxError, err := history.EstimateOffset(probes, new(string))
		for _, intervals := range measured.History {
			for index := range intervals {
				intervals[index].Start += offset
				intervals[index].End += offset
			}
		}
		measured.Workers[0].ClockError = maxError
		return err
	}, err
}
