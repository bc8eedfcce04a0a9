# Searches omitted instances, a host's requests and the admins

**How it showed.** The status page listed only the enrolment for a host, and no instance without an address for a service. `log search` left SIGNER
blank for the admins.

**Cause.** The page read the subtree that a lookup returns, which also lacks unhealthy instances, and stopped after 100 rows in hash order. Admins and
tokens have no name in the state.

**Fix.** The page scans the instance records off the event loop, sorts the matches and pages them. An index by host would cost every request a
trie leaf, for a page that a person opens now and then. An entry also matches the owner of its author's key. `log search` derives the signers' keys from the stored request,
so existing indexes gain them too.

**Tests.** `operations.StatusPageSearchAndEvidence` and `audit.CompromisedHostRunbook`.
