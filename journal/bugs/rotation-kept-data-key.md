# A rotation at format version 2 kept the data keys

Status: current.

**Found by** the independent model-run check `procedures` (`rotation-at-format-2-keeps-data-key`). Whoever had the retired key and an earlier `identity` could read what was written after the rotation.

**Cause.** Format version 2 has one data key per disk, and the command only required that version.

**Fix.** `secret rotate encryption-key` refuses before format version 3, unless it adds the first key. A disk that was rotated earlier already adds a data key at its first start after finalizing.

**Test.** `TestEncryptionKeyIsNotRotatedWithoutANewDataKey`.

**Cost.** Such a cluster must finalize first.

Old data keys in free blocks are no further bug: a rotation overwrites the previous `identity` (`retired-key-remains`). Copies that a drive keeps, or that commit 0e13b4f has freed, are beyond the reach of a file operation.
