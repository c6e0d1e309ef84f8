# `status` missed a cut that has no relay

- **Found by** a model-run review of the journal, and then tried on the dev cluster.
- **Between regions** it did not show. A gateway that reaches both ends is itself a relay: one cut, and a region cut from all but the gateway's, each gave `link_relayed` within 5 s.
- **Within a region** it did. A follower that was cut from its leader counted as voting, so `risks` was empty although one more failure would stop the group. Only its gateway raised a warning.
- **Fix.** A member that campaigns while its group has a leader gets `node_not_voting`, and counts as failed.
- **Test.** `TestStatusReportsAFollowerThatIsCutFromItsLeader`.
