# An unenrolled key could occupy the RSA signers with old CRLs

Found by reading. `GetRSASignature` needs no enrolment, and served each of up to 1,024 lists in the history, for each root. The cache held 256 signatures and
was emptied when full. A caller that cycled through the lists therefore caused threshold signatures for ever, and filled the 256 tasks that a signer queues for one
coordinator, so that requests for certificates were dropped.

Only the last 32 lists are now served, and their signatures stay cached for as long. So the log bounds the work: one signature for each list and root.
A host with an older list retries with the one that it holds by then.

Test: `signing.TestCallersCauseSignaturesOnlyOfRecentLists`.
