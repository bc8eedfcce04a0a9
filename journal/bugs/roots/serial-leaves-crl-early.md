# A serial number left the CRL before a list had carried it past its expiry

**Found by** a review of the CRL against RFC 5280. Section 3.3 requires an entry on one list that is issued after its certificate's end.

**How it showed.** A certificate that was revoked shortly before its expiry could be on only a few lists, so a reader that keeps one list in each period never saw that revocation.

**Cause.** An entry was deleted from the first list that started after its certificate's end.

**Fix.** From state version 5 it is deleted from the second. A certificate that has already expired when it is revoked is still never listed. My first attempt listed those once, which only lengthens the CRL.

**Cost.** An entry stays for one more list, at most a quarter of a lifetime. After a recovery or a correction of the clocks there is no previous list, and the earlier rule applies once.

**Test.** `TestSerialNumberIsListedOnceAfterItsExpiry`.
