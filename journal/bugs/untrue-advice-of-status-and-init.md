# Untrue messages of status, init and the configuration's parser

**Found by** independent model-run tests of the operator's tools, on processes.

| Shown | Cause | Fix | Test |
|---|---|---|---|
| "Every namespace serves in 25 s", although one with `long.` waited 6 min | The countdown ignored the prefix | It names the longer wait | `TestCountdownOfARecoveryExceptsLongNamespaces` |
| "Restore group d" after its attestation as destroyed | The suspended group was trusted | A destroyed one is omitted | `TestDestroyedGroupIsNotToBeRestored` |
| "Start a majority of the voters" while they ran with empty disks | Only regional groups were checked for a lost majority | It advises a restore | `TestVotersWithoutDisksNeedARestore` |
| One namespace's failover list was reported as a risk of all with its policy | A class was worded as the whole policy | The risk names the namespace | `TestRiskOfAFailoverListNamesItsNamespace` |
| A typographic quote was reported as U+00E2 | The decoder prints a character's first byte | The message has the character at that column | `TestSyntaxErrorNamesTheTypedCharacter` |
| `init` gave advice on clusters for a mistyped node | It was added to every error of the check | The check needs a known node | `TestInitOfAnUnknownNodeGivesNoAdviceOnClusters` |
