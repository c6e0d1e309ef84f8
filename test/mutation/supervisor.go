package main

// Without these, the command of `meridian lock` would outlive its lock.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"kill-beside-inherited-children", "cli/supervisor/group.go", "killDescendantsExcept(inheritedChildren)", "false"},
		{"reaper-kills-orphans", "cli/supervisor/reaper.go", "killAndWait(0, callerGroup{}, nil)", ""},
		{"kill-before-scan", "cli/supervisor/watchdog.go", "defer killRegistered()", "_ = killRegistered"},
		{"terminate-in-caller-group", "cli/supervisor/watchdog.go", "w.caller.signalCommandMembers(sent)", "false"},
		{"single-interrupt", "cli/supervisor/supervisor.go", "witness.hasReceived(sent)", "false"},
		{"forward-in-foreground", "cli/supervisor/supervisor.go", "witness.hasReceived(sent)", "caller.ID != 0"},
		{"pipe-holder", "cli/supervisor/kill_on_exit_linux.go", " && s.movePipesToHolder() != nil", ""},
		{"retry-only-unstarted", "cli/holder.go", "errors.Is(err, supervisor.ErrNotStarted)", "true"},
		{"caught-sigpipe", "cli/supervisor/supervisor.go", "signal.Notify(make(chan os.Signal, 1), unix.SIGPIPE)", ""},
	}...)
}
