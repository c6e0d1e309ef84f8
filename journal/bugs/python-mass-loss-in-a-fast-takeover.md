# Python reported a mass loss after the successor of a `fast` takeover

- **Symptom.** A listener with 20,000 terms was cut off together with the owner's region. Its last notice came 0.88 s after a successor's grant in one run, and 0.09 s before it in another.
- **Cause.** The next term follows a deadline by 2.2 s at the default TTL, but by about 1 s in a `fast` takeover. The notices took 1.5 to 1.9 s on five cores of a busy machine.
  Of 1.9 s, the listener's thread used 0.55 s. The rest was the event loop's cleanup. Garbage collection was 0.7 s of the total.
- **Fix.** As [for Java's stages](../independent-check-of-clients-and-fences.md#java), a deadline is earlier by 0.1 ms for each term of the process, less a fifth of the validity, and by at most 30% of it.
  Two runs then had margins of 0.64 and 0.47 s. At the default TTL, nothing is reserved up to 20,000 terms.
- **Rejected.** Blocking the event loop during the notices would help only listeners, and would let the application's code delay renewals.
- **Cost.** Under `fast`, 20,000 terms survive an interruption that is 1 s shorter.
- **Related.** With asyncio, 20,000 terms under `fast` were also lost without any fault, for [another reason](python-bursts-block-renewals.md).
- **Tests.** `test_reserved_time.py`. The runs above are not a test of the repository, because they depend on the machine's speed.
