# The MongoDB recipe could not reload an expired certificate

**Found by** an independent tester of the connectors.

**How it showed.** After an outage in which mongod's certificate expired, the files were renewed, but the reload command failed
for good.

**Cause.** `rotate.py` verified the certificate that it was meant to replace, and found the server through DNS.

**Fix.** It connects to the host's own address and does not verify the server. It sends no secret.

**Options that lost.** Restarting mongod would drop every connection at each renewal.

**Cost.** The test of the recipes waits for one expiry, up to 30 s.

**Test.** `TestWorkloads/Servers` in `test/workloads` now lets the certificates of all six recipes expire, and expects each server
to answer again.
