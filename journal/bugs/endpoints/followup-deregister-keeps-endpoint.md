# `Deregister` directly after `NewIdentity` left the endpoint

**Found by** an independent tester who followed up on known bugs (`followup-deregister-keeps-endpoint`).

**How it showed.** 7 of 20 endpoints of an earlier `Register` resolved after a successful `Deregister`.

**Cause.** The request named an incarnation that had no registration yet, so the state kept the endpoint as a command's. A `Release` did the same.

**Fix.** A program's `Deregister` always sets `KeepsInstance`. Such a `Release` is followed by one. Sending either without the incarnation lost on paper: it would
also withdraw the endpoint of the process that a rolling restart is replacing.

**Cost.** One more entry after such a `Release`.

**Test.** `TestRemovalBeforeTheFirstIssueAlsoConcernsACommandsEndpoint` in `internal/host/reconcile`.
