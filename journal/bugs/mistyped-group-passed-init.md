# A mistyped group left a region without fault tolerance

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** One node had `group = "esat"`. `init` accepted the file, and any one failure stopped a group.
- **Cause.** Any size of group is valid.
- **Fix.** `init --first-cluster` rejects a group of one replica beside a larger group of its region, which is what one mistake leaves of three or five. Servers, reloads and restores accept it, because existing clusters may have such a group. The expected failure had demanded the rejection from the parser; its replacement runs `init`.
- **Tests.** `TestMistypedGroupIsRejected`.
