# A client's set name became shell syntax in a recommended command

**Found by** an independent model-run test of rights, on processes.

**Shown.** An elector named its set `books; meridian namespace delete billing --confirm billing`. `status` put that into a command, which deleted the namespace when it was pasted.

**Cause.** `checkElectionSet` formatted the name with `%s`. Every other recommended command has only names of namespaces, groups, regions and nodes, which have no such characters and which no client chooses.

**Fix.** The command has the name in single quotes. If the name has a quote, a backslash, a backtick or an unprintable character, it has the placeholder `SET`: the terminal's escaping doubles backslashes,
which would undo the usual `'\''`. Messages escape backticks, which mark a command on the page.

**Test.** `TestNameOfAnElectionSetIsNeverShellSyntax`.
