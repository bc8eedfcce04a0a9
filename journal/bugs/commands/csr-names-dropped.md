# `cert issue --csr` dropped the request's names silently

**How it showed.** A CSR with an IP address and a foreign DNS name gave exit code 0 and a certificate without them.

**Fix.** A CSR is refused before any request if it asks for an alternative name of any type that the certificate would lack, for a CA, or for an
extended key usage beyond TLS. Refusing every other subject would break `openssl req -subj /CN=anything`, which people type because
the tool demands a subject. So a common name counts as a requested name only if it has a dot and no space.

**Test.** `cli.IssueRefusesACSRThatTheCertificateWouldNotSatisfy`.
