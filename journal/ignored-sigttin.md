# A locked command could not read the terminal in a command substitution

**Found by** a model-run review of the supervisor, and reproduced with an interactive bash.

**Symptom.** In `$(meridian lock A -- COMMAND)`, the command's read of the terminal failed with EIO. With SIGTTIN ignored, a nested command in a pipeline that configured the terminal never continued.

**Cause.** A command whose output is no terminal gets the foreground when SIGTTIN stops it. An interactive bash ignores that signal in a command substitution, and the command inherited that.

**Fix.** If the supervisor has the foreground and keeps it at first, the command starts with the default action for SIGTTIN. A background job's command still inherits the ignored signal.

**Tests.** `TestCommandSubstitutionGetsTerminal`, `TestNestedCommandConfiguresTerminalWithIgnoredSIGTTIN` and `TestBackgroundCommandInheritsIgnoredSIGTTIN`.
