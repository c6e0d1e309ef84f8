# Letting the operator choose when an upgrade becomes irreversible

## Problem

A group raised its format about a second after its last replica restarted. An operator could not run the new release for a day and then go back.

## Options

| Option | Result |
|---|---|
| Every upgrade waits for a command | Rejected. An operator who follows the steps of 0.6.0 would keep the old formats, and with them the wrong answers that only the new rules remove |
| A logged hold, set by a command | Rejected. It must exist before the first group is upgraded, when every log still has the previous release's format and no entry for it |
| A configuration key or a flag | Rejected. The previous release rejects unknown ones, so each step back would need an edit |
| An environment variable, and a command that overrides it in memory | Chosen |

Only replicas read the variable. The global log is raised after every group, so the voters needed no change. The override needs no storage, because a raised format
is its own record, and the command repeats it for a replica that restarts meanwhile.

`TestManualUpgradeIsReversibleUntilItIsFinished` upgrades, returns to 0.6.0 and upgrades again, and takes a lock after each restart. It also keeps later changes from
writing anything that 0.6.0 cannot read before the format is raised.
