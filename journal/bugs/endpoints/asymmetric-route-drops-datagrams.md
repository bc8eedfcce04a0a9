# With asymmetric routes, a replica's UDP answers were lost

**Found by** an independent tester of the core, with `core5-asymmetric-route-drops-datagrams`.

**Symptom.** A replica with two interfaces and the default wildcard address answered no dial probe of a host whose route back used the other interface. With silent relays a registration took 34 s.

**Cause.** The answer reused the request's packet information, whose interface index overrides the route. The agent's DNS server had had the same fault, and its fix was private to it.

**Fix.** Both use `packetinfo.ClearInterfaceIndex`. No other socket answers with a control message.

**Test.** `replica.AnswerNamesNoInterface`
