# Release numbers

## Problem

Four commits had been released, none with a tag. Every package still called itself 0.1.0, the changelog had a heading "Release 578a659", and the
install page began with an archive that nobody publishes.

## Decision

The earlier releases were numbered afterwards, so that the manual can name them. A binary that was built in a checkout prints its commit at the end of
`meridian version`.

| Version | Commit |
|---|---|
| 0.1.0 | 2a54439 |
| 0.2.0 | fff85d1 |
| 0.3.0 | 2c1a8f9 |
| 0.4.0 | 578a659 |
| 0.5.0 | 27d6037 |
| 0.6.0 | fb94a96 |

A mirror may carry commits without tags, so no documented command needs the tag: `go install` uses `@latest`, and `make release` gets `VERSION`.
`TestPackagesHaveTheChangelogVersion` compares every package and page that names the version with the changelog's first heading.

Calling this release 0.2.0 was rejected, because the three releases in between would then have had only hashes as names.
