# A salvage omits an undelete, and an upload in the trash

Fixed.

**Found by** the black-box check of the operator's tools for metadata.

**Symptom.** An undeleted video stayed in the trash until its erasure. A lost upload with its delete was listed only as ambiguous.

**Cause.** There was no kind of write for either.

**Fix.** `undelete` is a kind of write. An upload that precedes a delete is salvaged into the trash, where it joins the entry of its video.

**Test.** The cases of `TestSalvageKeepsTheRestrictionsOfBothHistories`, at once, with the takedowns first, and before another rebuild.

**Cost.** None.
