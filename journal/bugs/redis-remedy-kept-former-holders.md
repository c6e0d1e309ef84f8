# The remedy for a Redis server without durability kept former holders

**Found by** an independent model-run test of the fences.

**Cause.** A server that has restarted with `appendonly no`, or crashed with `appendfsync everysec`, may already lack marks. The errors only said to change the setting, after which a former holder could pass.

**Fix.** They say to stop all former holders first, in every library.

**Test.** `TestServerThatLosesMarksInACrashIsRejected`
