# A backup or a restore silently changed the directory

**Found by** independent model-run tests of the operator's tools, on processes.

| Shown | Cause | Fix | Test |
|---|---|---|---|
| The command line of 0.6.0 wrote a valid backup of later servers, without TTL and history settings | It copied the directory's version, and dropped unknown fields | Gateways reject its request, which has no `namespace_page`. `backup` rejects a directory of a later version. `init` opens an existing such file, and names what it lacks | `TestBackupByAnOutdatedCommandLineIsRejected`, `TestWriteRejectsADirectoryOfALaterRelease`, `TestReadDetectsTheFileOfAnOutdatedCommandLine` |
| A restore revived a namespace whose forced deletion the backup recorded | Only completed deletions were skipped | A forced deletion, which nothing cancels, is skipped too | `TestRestoreCompletesOnlyForcedDeletions` |
| A restored namespace had no owner if its home and failover regions were gone | The list kept regions that do not exist | They leave the list | `TestRestoreOmitsRemovedFailoverRegions` |

`group remove` still keeps a list that names a removed region. A rebuild removes a group and adds it again, and must not lose the setting. `status` reports the risk.

Format 6 then added the ID of a history, which the command line of 0.7.0 would have dropped in the same way. A restore would have discarded the records on surviving disks.
So a caller now states its `reader_version`, and one without it is rejected once a history has an ID. That was found by reading, and is in the first test.

**Cost.** A caller of `GetDirectory` with `complete` must set that field.
