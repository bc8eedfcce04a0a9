# The agent held back a renewed certificate while the written one expired

**Found by** a developer who examined one failure of `TestReplicasRenewAheadOfABacklog`.

**How it showed.** The probe read an expired `cert.pem` during a storm of 160,000 requests. The storm took 23 s instead of 7 to 14 s,
on a virtual machine whose host was contended. The failure did not repeat, and its logs were not kept.

**Cause.** A certificate of 10 s is renewed with 4 to 6 s left. I logged each decision of `computeDelay` and the validity that remained
at each write. Without a storm 3.2 to 5.3 s remained; in storms of 11 to 21 s beside other load, as little as 1.1 s. Two things use that time:

- The request waits behind the window of about two seconds of work. That is the design.
- The renewed certificate then waits up to 1 s for `minWriteInterval`, because a CRL was written just before. That happened at about
  half of the renewals. The wait ended early only if the written certificate had *already* expired, so it could span the expiry.
  The wait for a successor of the CRL lasted at least 2 s, with the same effect.

With a normal lifetime this needs an outage that ends within 2 s before a certificate's expiry.

**Wrong guess.** I first suspected the wait for a superseded CRL. The log had no such wait in 20 renewals.

**Fix.** Both waits end 1 s before the written certificate expires. That returns up to 1 s to the backlog test, which is unchanged.
I cannot show that this was what failed the one run: a machine that stalls for 4 s still fails it.

**Test.** `agent.TestRenewalIsWrittenBeforeTheWrittenCertificateExpires`.
