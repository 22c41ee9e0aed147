# read_error_drops_subtitles

**Found by** a model-run tester of the core.

**Symptom.** One read of the spool failed while subtitles were converted. The upload was acknowledged without them, and its warning blamed the file.

**Cause.** Several parsers treat a failed read as damaged input that can be left out.

**Fix.** A [spool file](spooled_response_is_not_verified.md) remembers its first failed read, and the uploader asks for that before it accepts any result of a parser. That covers every parser.

**Test.** `TestFailedReadIsRememberedAndIsNoEndOfFile` and `TestParserCannotBlameTheFileForAFailedRead`.

**Cost.** None.
