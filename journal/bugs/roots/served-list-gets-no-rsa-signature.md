# A stream of revocations could keep hosts from the CRL of an RSA root

**Found by** a review of the CRL's path. It was not run on real processes.

**Cause.** A host asks for the RSA signature of the list that it holds, and a replica signed only its last 32 executed lists. A stream replaces the list 30 times a second, and a long one takes up to 2.5 s to reach a host.

**Fix.** A replica also signs the last 32 lists that it has served. Callers can so cause 64 signatures in place of 32, which is still within `rsaissuer.MaxBacklog`.

**Test.** `TestServedListGetsItsRSASignatureAfterManyLaterOnes`.
