# After the clocks stepped back, replicas exhausted their renewal quota

- **Found by** an independent tester of the operator's tools.
- **Symptom:** three clocks were 20 s behind the others, and all stepped back by 50 s. Issuance stopped for 18 s, the slow replicas renewed each second, and `septet status` reported no quorum for over 80 s while writes succeeded.
- **Cause:** the log's time continues up to four times `max_clock_skew` ahead of a member's clock, but transport certificates were judged by that clock alone. Each renewal yielded another certificate that was not yet valid.
- **Fix:** the transport accepts a NotBefore up to three times `max_clock_skew` ahead (`View.GetMaxCertificateLead`). The renewer and the status do so if the log's time has reached it, so a correction of the log's time still causes a renewal.
- **Failed attempt:** the first draft kept the replica's own NotBefore in the check of each frame. Handshakes succeeded, every frame was refused, and the quorum was lost. An independent tester found that on real processes. With the lead applied in that check, the longest gap in issuance was 1 s for steps of 50 to 600 s.
- **Cost:** by default, replicas accept a logged transport key up to 90 s before its NotBefore. Expiry is unchanged.
- **Tests:** `TestFutureCertificateIsKeptOnlyNearTheLogTime`, `TestMaxCertificateLeadBoundsNotBefore`.
