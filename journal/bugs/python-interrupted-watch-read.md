# A KeyboardInterrupt dropped an update of a blocking Python watch

An independent model-run test of the clients raised `KeyboardInterrupt` from a signal handler during `read_next`, and continued to read. The client's thread had already
taken the update, so it was lost, and a table that was `complete` and not `stale` named former leaders. A lock's watch lost a state in the same way.

An interrupted read now puts its item back. The handler that does so, and that releases the grant of an interrupted acquisition, also covers the last calls before the return.

An interrupted `start_elector` had the same mistake: its elector ran on, and nothing could close it. It is now stopped.

Tests: `test_interrupted_read_loses_no_item` and `test_interrupted_start_stops_the_elector`.
