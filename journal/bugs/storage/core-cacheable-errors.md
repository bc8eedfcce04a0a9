# Three errors of the log listener could be cached

**Found by** an independent tester of the core.

**Symptom.** A 404 for a CRL, a 400 for `/chain/x` and a 416 for `/snapshot` had no `Cache-Control`. A cache may keep that 404, and so hide the CRL of a new root.

**Cause.** Each handler set the header itself. Two did not, and `http.ServeContent` removes it on an error.

**Fix.** One wrapper around the whole listener sets `no-store` for every status from 400.

**Cost.** None.

**Test.** `replica.NoErrorOfTheLogListenerIsCacheable`.
