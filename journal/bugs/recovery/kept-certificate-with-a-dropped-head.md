# A kept certificate could be neither verified nor revoked by its directory

**Found by** reading, and reproduced by an independent tester of recovery on real processes.

**Symptom.** A mirror ended between a certificate's entry and the head of its receipt. After the recovery the certificate was valid and not in the CRL, but `cert verify` and `cert revoke DIR` failed with
`an admin recovery has dropped it`. An agent left such a receipt in its files until the next renewal.

**Cause.** The commands judged the receipt by its head, and the agent by its entry.

**Fix.** A dropped head extends the kept tree, so it still proves each entry below that. A stored receipt of a kept entry is verified under the chain from before the recovery. An identity renews once its receipt's head is dropped,
since other verifiers refuse that head.

**Rejected.** Accepting such receipts in `VerifyReceipt`: a liar could then hand them out after the recovery. Fetching a new receipt: that needs a host key and a replica.

**Test.** `dataloss.KeptCertificateWithADroppedHeadIsVerifiedAndRevoked`
