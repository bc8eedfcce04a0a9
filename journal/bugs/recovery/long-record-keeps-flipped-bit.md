# A start no longer corrected a flipped bit in the key directory's record

**Found by** an independent tester of the core, with the script `core7-long-record-keeps-flipped-bit`. No release has it.

**Symptom.** After about 500 revocations, a start with one flipped bit in `keys/record` discarded the file, with its admins, revocations and promise.

**Cause.** The correction tries each bit, in quadratic time, and so only in files of up to 16 KiB. [The list of revocations](../../revocations-after-a-loss.md) alone grows to that.

**Fix.** A longer file ends with the XOR of the indexes of its set bits, which locates a flip in one pass. The checksum still decides. Shorter files keep their format.

**Cost.** 4 bytes. A long file of 717bba9d still opens, and is not corrected until it is written again.

**Test.** `keystore.TestOneFlippedBitOfALongFileIsCorrected`.
