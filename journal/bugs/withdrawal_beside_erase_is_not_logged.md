# withdrawal_beside_erase_is_not_logged

**Found by** a model-run tester's recorded history. No release had it.

**Symptom** The withdrawal of a video in the trash overlapped its erasure. It got 200, but stored and logged nothing. So did a period that another had overtaken.

**Cause** It was validated on one read of the trash and applied to a second. A command without effect counts as a success.

**Fix** It starts again if the second read has no entry or another availability.

**Test** `TestWithdrawalBesideAnErasureIsLoggedOrRefused`, which erases after each read, and the script.

**Cost** None.
