# Searching 40 million IDs

## Problem

Search matched only the start of an ID. `Penguins` missed `Nature-S02E07-Penguins`. `Cafe` missed the upload `Café Müller.mp4`, whose derived ID is `Caf-M-ller-0d756dd4`.

## Finding a word

| Option | Outcome |
| --- | --- |
| A word index in etcd | Not built. It needs several keys for each video, in every commit and delete, and a backfill. |
| An index in each gateway's memory | Not built. A gateway's memory must not grow with the catalog. |
| A bounded scan of the keys | Chosen. It has no state, and cannot be out of date. |

A request reads the records from all shards, in pages that double from 64 to 4,096. It ends after 1 s, a million IDs or enough matches, and returns the last ID.
`BenchmarkFilterVideos` (400,000 IDs in 4 in-process shards, on a shared 32-core machine, when it read only keys) scanned 1.68, 1.78 and 1.73 million IDs/s. At that rate 40 million take 23 s, which was not measured.

The console first lists the IDs that start with the text, which needs no scan. It then sends up to 5 scans and says how far they got. `vodstore search` continues to the end.

## Accents

Transliterating in `DeriveID` would give `Cafe-Muller`. But a repeated import would then store each such title again under its new ID, and the stored IDs would still not be found.

So the record [stores the name](bugs/search_misses_non_latin_word.md) of a hashed ID. For a video without one, the query does the work. An ID from which letters were dropped ends with a hash. In such an ID, a hyphen or the start may stand for any non-ASCII letters of a word, and for a third of its
ASCII letters. `Cafe` and `Muller` match, and so does `Cafx`. `Lodz` does not find `Łódź`, of which only `d` remains. A name without ASCII letters is found only in full, by its hash.
