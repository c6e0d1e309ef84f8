# Pods that are recreated on other machines lose their locks, and elect no leader

A model-run review of the chart found this. With three of five machines cordoned and all pods recreated, the group had no leader after 60 s, and `status` asked for
`attest stopped`. Each new pod has no marker, and its store has another machine's hardware ID. Without a host path, a new pod has no marker on its own machine either.

This is open. Two fixes were considered, and neither was built, because both can give a lock two holders:

- A marker on the data volume is restored with a snapshot, and hides the rollback.
- A hardware ID that follows the pod or its claim cannot tell a moved pod from one that still runs on an unreachable machine.

Expected failures: `TestLockSurvivesNewPodsWithoutMarkers` and `TestGroupServesAfterItsPodsMoveToOtherMachines`.
