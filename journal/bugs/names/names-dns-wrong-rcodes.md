# Five kinds of DNS query got a wrong response code

**Found by.** An independent tester of the name service.

**How it showed.** An empty ZONEVERSION option, a truncated option and EDNS version 1 with an option gave FORMERR without OPT. Class ANY was
answered, and `_tcp.absent.svc` gave NOERROR.

**Cause.** `dns.Msg.Unpack` decodes the data of every option, and any error ended the parse before the OPT record was seen. The other two
were missing checks.

**Fix.** The server walks the records itself, and treats their data as opaque. It refuses every class but IN, and looks up the service above
`_tcp`.

**Test.** `TestResponseCodesOfUnusualQueries` and `TestWithdrawnInstanceKeepsItsOwnName`.
