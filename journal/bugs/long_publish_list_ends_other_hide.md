# long_publish_list_ends_other_hide

**Found by** a model-run tester of the clients.

**Symptom** `files publish --from` with over 1,000 files of a video removed the hide of their directory, so a later upload served a file that the list had not named.

**Cause** The command replaced the paths by their directory or `*`.

**Fix** It sends the paths.

**Test** `TestLongPublishListIsSentLiterally`.

**Cost** Each path below a hidden directory is an exception on the deny list, and counts towards its limits.
