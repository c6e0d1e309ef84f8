# Hung preparations left small sets without a leader

An independent model-run test of electors ran sets of one election, with two healthy instances and four whose `Prepare` hung. After the leader's crash, up to 15 of 20 had no leader for 33 to 93 s.

A [temporary standby](hung-preparations.md) had to have a prepared campaign, and the healthy instance had no campaign at all.

If no such member exists, the planner now takes the idle member whose longest stall is the shortest. It replaces that one after 2 s plus twice the
next member's longest stall. The turns therefore grow, so a slow preparation finishes too. The target and the standby are not interrupted.

Each hung instance can still delay a leader by about 2 s. With long preparations, idle instances start some that are then canceled.

Test: `TestIdleMemberLeadsIfOtherPreparationsHang`.
