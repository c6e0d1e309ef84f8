package supervisor

import (
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// listGroupMembers repeats a failed call, because an empty result would let the command outlive its lock.
func listGroupMembers(group int) map[int]process {
	for ; ; time.Sleep(time.Millisecond) {
		found, err := unix.SysctlKinfoProcSlice("kern.proc.pgrp", group)
		if err != nil {
			continue
		}
		members := map[int]process{}
		for index := range found {
			members[int(found[index].Proc.P_pid)] = process{parent: int(found[index].Eproc.Ppid), group: group}
		}
		return members
	}
}

func listEarlierMembers(group int) []int { return slices.Collect(maps.Keys(listGroupMembers(group))) }

func (g callerGroup) listCommandMembers() []int {
	return g.selectCommandMembers(listGroupMembers(g.ID), os.Getpid())
}
