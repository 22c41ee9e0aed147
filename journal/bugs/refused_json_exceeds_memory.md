# refused_json_exceeds_memory

**Found by** a model-run check of the fix for [large_json_bodies_exceed_memory](large_json_bodies_exceed_memory.md).

**Symptom.** A gateway with `--memory-bytes 512MiB` exceeded it for JSON bodies that it refused. Each figure is its peak resident memory for two of the largest bodies on each of the three routes that accept long lists.

| Body | Before | After |
| --- | --- | --- |
| 3.5 million patterns | 564 MiB | 94 MiB |
| 14 million empty patterns | 1,840 MiB | 62 MiB |
| 100,000 patterns of 399 bytes, which `PUT` accepts | 291 MiB | 284 MiB |
| The same, with bytes that are not UTF-8 | 510 MiB | 55 MiB |
| One unknown field of 40 MiB, which the response quoted in 200 MiB | 1,741 MiB | 58 MiB |

**Cause.** Only the body's size was limited before it was decoded. An empty string takes 16 bytes in a slice that grows by copying, an invalid byte becomes 3, and an error quotes a whole name.

**Fix.** The reader of every JSON body counts commas, the bytes between two commas, and invalid bytes, and fails before the decoder allocates any value.

**Test.** `TestOversizedJSONIsRefusedBeforeItIsDecoded`, `TestLongestValidListsAreDecoded`.

**Cost.** One more pass over each body. One with over 64 KiB of invalid UTF-8 is refused. A valid list of 40 MiB still exceeds its route's share.

**What failed.** The first version answered without reading the rest of the body, so clients that were still sending got a broken pipe instead of 400.
