# A forked asyncio child freed its parent's locks

An independent model-run test of the clients forked in a task, and let the child call `sys.exit`. The child left `async with client`, and
wrote `CLOSE_SESSION` to the inherited socket. Another client was elected while the parent's grant stayed valid for 2 s. Only the blocking
client checked for a fork.

A check before each write would not be enough: the child's event loop also reads the socket, and removes it from the selector that both
processes share. So a fork handler replaces the child's descriptor with an unconnected socket, stops the dialing, and fails the child's
calls. `Client.close` does nothing in a child. There is no cost outside a fork.

Test: `test_exit_of_a_forked_asyncio_child_keeps_the_locks`.
