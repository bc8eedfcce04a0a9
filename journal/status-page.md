# The status page

**Problem.** Operators need to see margin, members and trends during an incident, from a page that is served
by a process which holds a share of the CA key and shows text that other people chose.

| Option | For | Against |
|---|---|---|
| A script that polls JSON (not built) | smooth updates, hover on charts | a second toolchain in CI; a policy that allows scripts; escaping in two places |
| Each replica asks all others per view (not built) | every member's own report | a page view becomes six network calls, which time out exactly when the page is needed |
| HTML and SVG from one local snapshot | `default-src 'none'`; works without a quorum | one replica's view; reloads every 5 s |

The third was built. Peers' heads come from their announcements and their certificates from the log, so the
page needs no call. The overview took 2.0 to 2.5 ms and 9 KB, and a search that scanned a whole log of 1,345
entries 4 to 12 ms (five requests each, on a busy machine). A reload would erase half-typed text, so the search
is its own page. The log has no index by name, and one would cost every write; the search uses the name trie
and scans at most 4,096 entries.

**What the screenshots showed, and the tests had not.**

- The latency chart was empty while the cluster was busy. Clients prefer their own site, so a replica may
  have none. Every replica sees proposals and heads, so it now also times those, and the charts say whose
  figure they show.
- With three replicas just killed, the banner said 4 voting and the chart's legend 7, from a sample up to 2 s
  old. The test had waited for "4 voting", and matched the table row "r4 voting". The charts now end at the
  snapshot that is being rendered.

The browser test reads a pixel of the banner and Chromium's console. Removing `style-src` from the policy
fails both checks, while the DOM is unchanged.
