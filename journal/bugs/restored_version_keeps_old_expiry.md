# A rebuild gives a version the expiry that it had in the backup

Fixed.

**Found by** seeds 41891 and 42139 of the model test with the trash.

**Symptom.** A backup has a replaced or deleted version. It becomes current again, and is then deleted during a rebuild that is lost too. After the next restore, the trash destroys it at the expiry from the backup, before its retention has ended.

**Cause.** A version with a later commit than its stored record gets a new expiry. If that commit had also changed the availability or ended a delete, the rebuild copied its order into the record first, and so found no later commit.

**Fix.** The comparison uses the stored order.

**Tests.** The saved schedules `trash-of-a-restored-version-after-*.txt`.
