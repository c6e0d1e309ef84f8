# Invalid arguments left requests that were repeated indefinitely

An independent model-run test of the clients acquired 2,000 names that ended in a newline. The idle Python client then used a fifth of a core.

`INVALID_ARGUMENT` does not prove that no copy of an `ACQUIRE` took effect, so the client sent `CANCEL`. That had the same name, was rejected
too, and was sent again after every renewal. The Java, Python and TypeScript clients now reject empty and repeated names and control characters
themselves, as Go does. Treating the rejection of the `CANCEL` as final would be unsafe, because other causes of that status pass.

A `RELEASE` with an invalid successor was repeated in the same way, and so kept its lock. Any rejection now drops the successor. There is no other cost.

Tests: `test/conformance/vectors/invalid_input.yaml`, `test_release_with_an_invalid_successor_frees_the_lock`, and its equivalents in `client.test.ts` and `ClientTest`.
