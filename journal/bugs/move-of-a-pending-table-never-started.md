# The move of a pending table did not start

- **Found by** an independent model-run review of the slices of a large view, and shown on separate processes.
- **Symptom.** A region was cut off while 60,000 namespaces were created in it and the last was deleted. After its return, the deletion waited 10 s, until an unrelated directory entry arrived.
- **Cause.** A leader listed its outgoing moves only when the view changed, but `create_tables` adds tables under the same view.
- **Fix.** It also lists them after each slice.
- **Test.** `TestMoveOfAPendingTableStartsWithoutAnotherView`.
- **Cost.** Each slice visits the active tables once more, as each view does.
