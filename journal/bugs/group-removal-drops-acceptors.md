# `group remove` dropped acceptors that a takeover still needed

- **Found by** an independent model-run test of the operator's procedures.
- **Symptom.** For 18 s after a removal, with a healthy `status`, the failure of one region had no takeover, and a rebuilt group never registered. Neither ended by itself.
- **Cause.** The group left the directory at once, with its attestation, while the previous terms still named its replicas. They then confirmed nothing.
- **Fix.** From global version 4 the group is marked `removing`, leaves the terms, and is deleted once no other group's lease names it. The command waits for that, and `status` warns meanwhile.
  `status` also warns of an unregistered group that owns nothing, and no longer counts its replicas as acceptors.
- **Failed attempt.** A `group remove` just after a `member remove --global` overtook the directory's record of it, and made the removed voter the region's acceptor. It now waits for that record.
- **Cost.** The command takes about 18 s for a group that supplies acceptors.
- **Not fixed.** A removed voter that is an acceptor, as in a region without a group, has the same window. The reproduction of the rebuild removes the group and then that voter, so it still fails,
  now with a warning. It passes with the voter removed first, as documented, or with the removed voter attested afterwards.
  [Retiring terms by a renewal](../takeover-during-maintenance.md) has since shortened that window, and the command's wait, to about a second.
- **Tests.** `TestTakeoverDuringAGroupRemoval`, `TestRemovedGroupIsListedWhileTermsNameIt` and `TestReportFindsFaultsWhileEveryConfiguredNodeAnswers`.

## One of two regions could not be removed

An independent model-run test of the operator's tools got a temporary rejection for ever. With two acceptor sets, each renews alone and a proof needs both, so the removal
always seemed to leave too few. A group confirms until its removal ends, so that removal now starts if no change of terms is pending: `TestOneOfTwoRegionsCanBeRemoved`.
If the group is down, the command waits until it returns or is attested as destroyed.
