# Decoding a version's lost fragments once

**Problem.** Each repair target reads 8 fragments to rebuild one. With several nodes lost, a version has several targets, and each reads the same 8. With 4 of 20 nodes failing one after another, at real size,
the disks read 7.5 bytes for each rebuilt byte. One decoding for each version would read 3.3.

## Prototype

One target decodes all of the version's lost fragments, and stores the others as temporary copies, whose intents are never committed. The other targets pull their fragments from it, and the collector deletes those copies.
If the decoding job fails, the others decode as before. It is 9b557abb, with about 190 lines, and 24299bda removes it.

20 nodes with emulated hard disks, of which 4 fail at once; 96 videos of 150 segments; bytes and the disks' transfer rate scaled down alike; no viewers. Three runs each, alternately, on busy cores.

| | Each target decodes | Staged |
| --- | --- | --- |
| Rebuilt MB/s, scaled back | 256, 244, 250 | 252, 244, 245 |
| Bytes read for each rebuilt byte | 5.20, 5.65, 5.43 | 4.22, 4.37, 4.26 |
| Further bytes written | 0 | About 0.57 (calculated) |
| CPU s of the nodes for each GB of scaled bytes | 257, 234, 265 | 127, 124, 139 |

## Decision

Removed. It halves the CPU time, but saves only about 10% of the disks' bytes, and repair ends no sooner. It would add copies without a reference and a dependency between jobs to the code that protects the data.

The wrong guess was a gain of 8 against 3.3. Targets that start together already share their sources' windows, and staging adds a write and a read. Where the network limits repair, the result could differ; that was not measured.
