# A liar could deliver a CRL or a certificate that OpenSSL cannot read

**Found by.** Asking which bytes of a CRL patch no hash covers. The patch carries the fields after the TBSCertList as they are. The release has the fault too, for a lying replica.

**How it showed.** A CRL or a certificate with a NULL after its signature, inside the outer SEQUENCE, passed verification. So did one whose signature was shifted by an unused bit.
OpenSSL 3.0 answers `Unable to load CRL` and `Unable to load certificate` to the first. A host writes the bytes that it has verified, and a relay passes them on. A server then fails to reload and keeps
its old CRL, while the agent reports a current one.

**Cause.** The log has the hash of the signed content, and the signature was checked as crypto/x509 returns it. That parser ignores whatever follows the signature, and aligns its bits.

**Fix.** `checkUnsignedFields` requires the signature in whole bytes, as the last field. The parser already requires DER lengths and equal algorithms inside and outside, so one encoding remains.

**Test.** `TestSignedObjectHasOneEncoding` in `verify`.
