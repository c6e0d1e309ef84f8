# A move that its destination had stalled blamed the global leader

An independent model-run test of the command line paused a move's destination for 2.5 s. The source abandoned the move after 2 s, but recomputed the cause each second
until the abort. By then the destination had acknowledged everything, which looked like a missing global leader.

The source now keeps the cause that it found at the timeout. It is not replicated, so a new leader of the source reports an unresponsive destination, as before. There is no known cost.

Test: the simulator's scenario `abort-causes`.
