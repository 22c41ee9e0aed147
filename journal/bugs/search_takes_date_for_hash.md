# A search took a date for a hash

**Found by** a model-run check of the clients.

**Symptom** `cat` found `africa-20240131` and `athletics-20240131`.

**Cause** Any 8 hexadecimal digits at the end of an ID counted as the hash that marks dropped letters, so each hyphen could stand for a letter.

**Fix** A date from 1900 to 2099 is no hash. For other suffixes without a letter, only vowels and non-ASCII letters are guessed. Guessing nothing would miss the 2% of hashes that have only digits.

**Test** `TestQueryDoesNotTakeANumberForAHash`.

**Cost** For those 2%, an accented consonant must be typed with its accent. One hash in 59,000 is a date, and its name is found only in full or by the letters in the ID.
