# The log client took a URL for one plain server

**How it showed.** A server that sent bundles with `Content-Encoding: gzip` unasked, as tlog-tiles allows, failed the audit with "content does
not match the head". With one URL balanced over the seven replicas, under 100 writes a second, 9 of 80 audits and mirrors exited with 4.

**Cause.** A missing tile was retried only if there were several sources, and the body was read as sent.

**The rest of the kind.** Listing what an intermediary may do gave five more failures: a cached 404, a cached head, a cached tile of a branch that a
recovery had dropped, the 403 of an object store for an absent key, and a snapshot whose head and body came from different servers.

**Fix.** No two responses are assumed to come from one server. An absent tile at a URL is retried until the timeout. Everything but
the first attempt at a tile has `Cache-Control: no-cache`. 403 counts as absent, which gives a lying source nothing that 404 does not. A downloaded
snapshot is verified by its own head. Asking for gzip would have had net/http decode it, but costs a replica more than reading the entries.

**Cost.** A single web server that really lacks a tile fails only after `--timeout`.

**Tests.** `logclient.Client/Intermediary…` and `audit.ReadersWorkThroughABalancerAndPrintNoPassword`.
