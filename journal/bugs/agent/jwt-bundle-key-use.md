# Standard JWT libraries rejected every key of `FetchJWTBundles`

**Found by** an independent tester of the agent and its interfaces (script `reports-jwt-bundle-key-use`).

**How it showed.** PyJWT found no signing key in the JWK Set.

**Cause.** Each key had `"use": "jwt-svid"`, which belongs to SPIFFE bundle documents.

**Fix.** The keys have `"use": "sig"`, as at `/keys`. go-spiffe ignores the member.

**Cost.** None.

**Test.** `workloadapi.TestJWTBundleIsAStandardKeySet`.
