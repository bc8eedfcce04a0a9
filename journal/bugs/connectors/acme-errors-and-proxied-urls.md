# ACME's errors differed from RFC 8555, and its URLs were wrong behind a proxy

**Found by** an independent tester of the agent. There was no script.

**How it showed.** A deactivated account got status 403 instead of 401. A nonce that is not base64url got `badNonce`, which makes a client retry, instead of `malformed`. A key
change accepted a nonce in its inner JWS. Behind a proxy that terminates TLS, the directory listed `http://` URLs, and a request for the `https://` one was refused.

**Cause.** The base URL came from the listener's own connection and `Host`.

**Fix.** The three errors follow the RFC. The base URL takes `X-Forwarded-Proto` and `X-Forwarded-Host` from any sender. That needs no list of trusted proxies: like `Host`, they affect
only the sender's own request and its uncached response, and the signed URL must still have the request's path.

**Cost.** None.

**Test.** `conformance_test.go` in `internal/agent/acme`.
