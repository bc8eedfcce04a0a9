# A reload command that rewrote `cert.pem` left one backup for each renewal

**Found by** an independent tester, as an untested lead. A unit test confirmed it.

**Symptom.** A reload command replaced the link `cert.pem` with the certificate and a chain. Each renewal kept that file as another `cert.pem.<hash>`, and none was removed.

**Cause.** The hash covered the whole file, including the certificate that changes each time.

**Fix.** If a file has a PEM block that Septet wrote, the hash covers only its other blocks. The first file with each addition is kept. A limit on the number of backups lost, since it would delete a user's only copy.

A file that is exactly the DER of the generated one holds nothing of the user's, and is replaced without a backup. Such a `key.pem` had been refused.

**Cost.** A second rewritten file that differs only in the text around its blocks is not kept. A command that converts it in place to a format other than PEM or DER still leaves one backup for each renewal, since the agent cannot tell that file from a user's.

**Tests.** `agent.RewrittenCertificateIsKeptOnceForEachAddition`, `agent.FileThatWasConvertedToDERNeedsNoBackup`.
