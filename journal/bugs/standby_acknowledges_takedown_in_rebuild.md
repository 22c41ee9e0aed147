# A standby acknowledges takedowns during its rebuild

**Found by** a model-run tester of the operator's tools.

**Symptom.** The primary never learned of a delete and a hide, and the mirror undid both.

**Cause.** The catalog does not know its role until the rebuild ends, and accepts every takedown meanwhile.

**Fix.** The gateway applies the last role that it has read, or else that of the backup.

**Test.** `TestStandbyRecoversLostVersionsAndItsCatalog`.

**Cost.** A gateway that starts during a restore refuses takedowns if the backup precedes the site's promotion.

**Still open:** a gateway that starts during a rebuild without a backup knows no role, and accepts them. Refusing would end the takedowns of every primary in that state. `TestStandbyRefusesTakedownsDuringARebuildWithoutABackup` is expected to fail.
