# At the start, a linked directory can pass to another instance

**Found by** an independent tester of the agent.

**How it showed.** The directory of `api` is a link to that of `web`. After a start with expired certificates, `web/cert.pem` had the
certificate of `api` on about half of 12 hosts. The agent is unready, and `septet config check` reports the link. 17dd522 has it too.

**Cause.** `directoryRegistry` gives the directory to the first writer. Without a valid stored certificate, the order of issuance selects it.

**Wrong guess.** Restarts with valid stored certificates did not show it.

**Open.** `test/knownbugs/start-reassigns-shared-directory.py` shows it, and [its description](../test/knownbugs/start-reassigns-shared-directory.md) has a possible fix.
