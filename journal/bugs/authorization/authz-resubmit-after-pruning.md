# A committed request got "no quorum" once its entry was pruned

**Found by** an independent tester of authorization.

**How it showed.** With a retention below a request file's validity, `request submit` of a committed request waited 8 s and reported
an unknown outcome, with seven of seven replicas serving.

**Cause.** The state keeps a request until its expiry, and the log had pruned its entry. The entry replica turned the failed read into a temporary refusal.

**Fix.** Hashes are never pruned, and the entry of a change is the request itself. The replica rebuilds the entry, checks it against the
inclusion proof, and returns the receipt. A copy with other approvals, and a certificate, get a final `conflict` that names the index.
The certificate's refusal had been `expired`, on which clients sign the request again; its test expected that, and was changed.

The script's validity of 1 h now gives an expiry just below an hour, on which it stops early. It was run with 2 h, and shows the bug on the release with that too.

**Option that lost.** Refusing a validity above the retention would not cover a retention that is lowered later.

**Cost.** None. One inexact case remains: an `Issue` whose replies are all lost for longer than the retention returns that `conflict`, although the call itself made the entry.

**Tests.** `TestRetryOfAPrunedChangeGetsItsReceipt` and `TestRetryOfAPrunedCertificateIsRefusedWithItsIndex` in the simulator.
