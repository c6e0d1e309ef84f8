# Fencing an S3-compatible store

## Problem

A condition covers one object, so a mark in one object cannot guard the write of another.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where the mark is | In a manifest that also names the data | A mark in each data object leaves new keys unguarded, and a successor would have to advance all of them |
| The library | The AWS SDK, in a Go module of its own | An interface for any client leaves the retries and the error codes to the user, and both can break the fence. In the main module, the SDK would add 11 requirements to the module graph of every user |
| Retries of the write | Off | With them, a write whose response was lost reports a conflict, and the change is applied twice |
| An unchanged manifest | A revision changes its ETag anyway | An ETag is a hash of the content, so a delayed write could otherwise take effect after `Advance` |
| A missing manifest | An error, except in `Create` | Creating it on demand would accept a stale holder after a deletion |
| The probe | Four writes in sequence | Eight racing writes would also reveal a condition that is not atomic. But SeaweedFS makes each loser wait for a second or more, so `Open` took up to 25 s |

An update costs about twice an unconditional write, because it reads first. Remembering the last ETag would save that read for a sole writer; it was not built.

## A wrong guess

The first tests failed now and then with status 500. Fewer volumes did not help. A new SeaweedFS master accepts one write, and then delays or fails others until it is about 15 s old.
The tests now wait for three writes.
