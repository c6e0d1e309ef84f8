# HTTP bodies that are slow to decode ended other identities' locks

In an independent model-run test of the HTTP API, an identity without rights kept 1,000 calls in progress at each gateway, each with a JSON array of 20,000 strings.
Only their memory was limited. Each was decoded on its own goroutine, so renewals and heartbeats waited behind 1,000 others, and every holder lost its lock within 30 s.

An identity's messages above 2 KiB are now decoded one at a time, for every service and encoding. `TestIdentityDecodesOneLargeMessageAtATime` shows it.
In another independent test, 12,000 calls just below that size did the same. Messages above 256 bytes now have a second queue: `TestMediumMessagesAreDecodedOneAtATime`.
A third test needed only 250 calls, whose gzip bodies had 20,000 empty blocks. Decompression now has a queue too, which a call leaves while it waits for its sender: `TestMessagesAreDecompressedOneAtATime`.

**Cost.** Those messages use one processor for each identity and node, and wait behind each other.
