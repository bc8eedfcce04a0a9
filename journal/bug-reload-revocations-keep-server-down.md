# A series of revocations keeps a server down that `reload_command` restarts

**Found by** an independent tester of the agent, who compared the delivery with that of 17dd522.

**Symptom.** With one revocation a second anywhere in the cluster, a Java server that `reload_command` restarts answered 2 of 238 requests.
At 17dd522 it answered 83 of 150.

**Cause.** [The fix for late CRLs](bug-crl-delivery-delay.md) shortened the pause between writes from 5 s to 1 s, and starts it at the write
instead of the end of the reload. A command that takes over 1 s is therefore repeated without a pause.

**Fix.** None yet.

**Test.** `test/knownbugs/reload-revocations-keep-server-down.py`.
