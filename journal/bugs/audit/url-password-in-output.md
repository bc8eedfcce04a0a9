# Results, events and errors printed the password of a `--log` URL

**Cause.** The URL was also the source's name.

**Fix.** A source's name has neither user information nor a query, and only the function that builds a request sees the URL.
`url.Redacted` was the first idea, and is not enough: it keeps a token that is given as the user, and a signed query. The agent's health
check had both leaks. A password with `/`, `?` or `#` makes the URL invalid, or makes the user look like the host, so such a URL is refused without
being repeated. A redirect drops `Referer`, which carried the query, and an error page is not quoted if the request had a secret. The command line masks URLs in its final
error, which covers a URL that is given as an argument by mistake.

**Tests.** `logclient.Client/CredentialsReachOnlyTheirServer` and `agent.FailedHealthCheckNamesNoSecret`.
