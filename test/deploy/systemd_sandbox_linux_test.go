package deploy

// A test cannot rely on a running systemd, so the test binary executes itself to apply
// a unit's user and seccomp filters, and then executes the unit's command.

import (
	"cmp"
	"encoding/json"
	"os"
	"runtime"
	"syscall"

	seccomp "github.com/elastic/go-seccomp-bpf"
)

const (
	sandboxVariable = "MERIDIAN_TEST_SANDBOX"
	// unprivilegedID is the user and group that a test run by root gives to a unit.
	unprivilegedID = 65534
)

// sandbox lists what a unit's processes may use. Anything else kills the process. That is
// stricter than the unit's EPERM, so that it also reveals a call whose error is ignored.
type sandbox struct {
	SystemCalls     []string
	AddressFamilies []uint64
}

func init() {
	if encoded := os.Getenv(sandboxVariable); encoded != "" {
		var allowed sandbox
		if err := json.Unmarshal([]byte(encoded), &allowed); err != nil {
			panic(err)
		}
		panic(allowed.executeProgram(os.Args[1:]))
	}
}

// executeProgram returns only on failure.
func (s sandbox) executeProgram(arguments []string) error {
	runtime.LockOSThread() // The filters apply to the thread that calls execve.
	if os.Geteuid() == 0 {
		if err := cmp.Or(syscall.Setgroups(nil), syscall.Setgid(unprivilegedID), syscall.Setuid(unprivilegedID)); err != nil {
			return err
		}
	}
	otherFamily := seccomp.NameWithConditions{Name: "socket"}
	for _, family := range s.AddressFamilies {
		otherFamily.Conditions = append(otherFamily.Conditions, seccomp.Condition{Operation: seccomp.NotEqual, Value: family})
	}
	for _, policy := range []seccomp.Policy{
		{DefaultAction: seccomp.ActionAllow, Syscalls: []seccomp.SyscallGroup{{Action: seccomp.ActionKillProcess, NamesWithCondtions: []seccomp.NameWithConditions{otherFamily}}}},
		{DefaultAction: seccomp.ActionKillProcess, Syscalls: []seccomp.SyscallGroup{{Action: seccomp.ActionAllow, Names: s.SystemCalls}}},
	} {
		if err := seccomp.LoadFilter(seccomp.Filter{NoNewPrivs: true, Policy: policy}); err != nil {
			return err
		}
	}
	return syscall.Exec(arguments[0], arguments, os.Environ())
}
