# After a new join, an unchanged setting made the agent register a former address

**Found by** an independent tester of [the fix that caused it](moves-rejoin-applies-refused-endpoint.md).

**How it showed.** A service's reload command was uninstalled. Its host was revoked and joined again with another address, and the former one returned to DNS.

**Cause.** The new address made the service count as changed, so the failed check of the unchanged command refused it.

**Fix.** `ReplaceEndpoints` refuses an endpoint only for a problem that the accepted settings do not have. It does not check unchanged tables.

**Option that lost.** Comparing only whole tables would still refuse the address if `files` also had a valid change.

**Test.** `TestEndpointIsReplacedUnlessTheChangeOfItsServiceFailsTheCheck` in `internal/agent`.
