# Voters that had not joined endorsed a second global log

**Found by** an independent model-run test of global recovery, on processes.

**Shown.** Two witnesses ran before `member add`, and one voter was initialized with the cluster's first file. Every region lost every lock, and nodes alternated between both logs. An emptied second voter did the same.

**Cause.** An abstention endorsed every log, so the stray voter and two abstentions were a majority, even while two voters named the true log.

**Fix.** Abstentions count only if every configured voter that the candidate log omits has abstained or endorsed it. A rollback to before the voters grew still meets that. Ignoring abstentions only while a voter names a rival
would miss a true log that has lost its majority, because its member answers no linearizable read.

**Test.** `TestAbstentionsConfirmNoLogWhileAnOmittedVoterMayRunAnother`. One existing test now needs both abstentions to set up its confirmed directory.

**Cost.** After such a rollback, the groups wait for every voter that the log omits, or for a file without it.
