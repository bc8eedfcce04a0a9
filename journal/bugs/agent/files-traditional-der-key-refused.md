# The agent's own key in OpenSSL's default DER form stopped the deliveries

**Found by.** An independent tester of the fixes to the agent's files.

**How it showed.** A reload command converted `key.pem` with `openssl pkey -outform DER`, and no further certificate was delivered.

**Cause.** `isConvertedFile` compared the file with the PKCS #8 encoding, and OpenSSL writes SEC 1 or PKCS #1.

**Fix.** Such a key is converted to PKCS #8 before the comparison. Any other key is still refused.

**Cost.** None.

**Test.** `TestKeyInTraditionalDERIsReplacedOnlyIfGenerated`.
