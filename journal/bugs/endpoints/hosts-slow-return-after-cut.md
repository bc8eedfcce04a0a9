# An agent needed up to 4 s to notice the end of packet loss

Found by an independent tester of hosts. After a second outage of 9 s, lookups were refused for 1.4 to 3.8 s longer. Open connections counted as
connected for 10 s, so nothing dialled, and each sync waited for TCP's retransmission, which had backed off to 6.4 s.

On Linux a client now closes a connection after 3 s of silence if TCP has retransmitted three times in a row. Dials then test the network every second.
In one run of the script four agents returned after 0.3 to 0.9 s.

| Option | Why not |
|---|---|
| A shorter `silenceTimeout` | A whole fleet would redial replicas that are only slow. |
| `TCP_USER_TIMEOUT` | It also closes a connection whose replica does not read, which is how a replica limits a client. |

An outage of 3 to 10 s now costs each host its handshakes. Other systems, and a `DialContext` that hides the descriptor, keep the 10 s.

Test: `TestOnlyPacketLossClosesAConnectionBeforeTheSilenceTimeout`, which drops packets with a socket filter.
