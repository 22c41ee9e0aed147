# console_selects_member_for_server

**Found by** a model-run check of the fix of [member_name_blocks_removal](member_name_blocks_removal.md).

**Symptom.** A click on a storage node with a metadata member's name showed the member's state, and offered no drain or maintenance.

**Cause.** The fleet page selected the first node with the name, and members are listed first.

**Fix.** It prefers a storage node.

**Test.** `TestStatements/MemberName`.

**Cost.** None.
