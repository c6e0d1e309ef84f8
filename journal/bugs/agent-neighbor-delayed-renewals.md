# One process's listings cost its neighbor behind the agent its locks

An independent model-run test of the clients ran 900 listings in one process. Its neighbor, with 3,000 sessions and 8 MB/s of watch states, lost its locks.

The lister kept the shared token bucket empty, so the neighbor's responses were charged 32-fold and closed its window for 4 to 8 s. Its renewals were
too large for a stream's allowance, and waited for that window.

Other processes can now delay a process by at most 250 ms for its responses. Exempting renewals was rejected: they also wait behind any other large request.

Cost: several processes with large responses together get more of the gateway connection.

Test: `TestNeighborsCostBarelyDelaysProcessWithLargeResponses`. In the original case, the neighbor now keeps at least 9.3 s of its TTL.
