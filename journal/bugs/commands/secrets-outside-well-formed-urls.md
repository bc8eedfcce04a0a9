# Passwords survived the masking of URLs

**Found by** an independent tester, after [the first fix](../audit/url-password-in-output.md).

**How it showed.** The agent's log, its unauthenticated `/readyz` and `septet doctor` had the whole `reload_command` after a failure, with `curl`'s URL and `-u`. They had the password of a
health check without a scheme or with a space, and the end of a query with a quote. Address errors printed `user:password@host:port`. `config check` printed every URL,
and `systemctl reload` sends that to the journal.

**Cause.** One pattern guessed where a URL ends, also for callers that hold exactly one.

**Fix.** Those callers use `MaskURL`, which needs no scheme and no delimiter. Where a `?` precedes an `@`, either side may be secret, so both go. Free text is split into words and quoted strings first.
A reload command is named by its program, since no pattern recognizes a password among arguments. For that reason `config check` still prints an argument that is not a URL.

**Tests.** `TestNoOutputHasTheSecretOfAURL` in `internal/cli`, and `TestFailedReloadCommandNamesNoSecret` in `internal/agent`.
