# A surviving leader delayed a recovery

An independent model-run test of disk faults rebooted three of five regions, but not the global leader. They served after 37 to 40 s.

Rebooted voters wait for as long as a leader answers, and that leader needed 5 to 10 s to notice that it had lost its quorum.
A leader now steps down once half of the voters have begun a new incarnation since their last Raft message.

Failed attempt: the rebooted voters ignored such a leader. Its heartbeats then deactivated them again and again, and nothing was gained.

Test: the scenario `partial-power-failure`.
