# An unenrolled key could fill the RSA backlog with replays

Found by reading. The backlog of 64 RSA requests was divided among authors. Requests are public once they are logged, so any key, or a relay, could
replay those of 63 hosts. The replica then refused every other RSA request as overloaded.

The backlog is now divided like the general one: among callers, and within a relay's share among its hosts.

Test: `ingress.TestReplaysDoNotFillTheRSABacklog`.
