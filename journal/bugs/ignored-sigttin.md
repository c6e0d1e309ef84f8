# A locked command cannot read the terminal in a command substitution

**Found by** a model-run review of the supervisor, and reproduced with an interactive bash.

**Symptom.** In `$(meridian lock A -- COMMAND)`, the command's read of the terminal failed with EIO. With SIGTTIN ignored, a nested command in a pipeline that configured the terminal never continued.

**Cause.** A command whose output is no terminal gets the foreground when SIGTTIN stops it. An interactive bash ignores that signal in a command substitution, and the command inherited that.

**Failed.** The command got the default action for SIGTTIN if the supervisor had the foreground and kept it at first. An independent model-run test found a worse bug, so that is undone.
A background job inside a command substitution is in the shell's own process group, so it looks like the foreground. Its command then took the terminal, and the user's shell exited at its next read.

**Test.** `TestLockedCommandReadsTheTerminalInACommandSubstitution`, an expected failure. The nested case has none of its own.

**Also open, with no test.** `x=$(exec >/dev/tty; meridian lock L -- sleep 3 </dev/tty &)` ends an interactive bash, as with 0.5.0. An independent model-run test of that undo found it.

**Fixed** once the command [stayed in its caller's process group](../command-supervision.md#the-command-stays-in-its-callers-process-group). That test now passes.
