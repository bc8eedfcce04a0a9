# lego renewed into another file than the one that the server read

**Found by** an independent tester of the connectors.

**How it showed.** With the instance's name as the first `--domains`, `lego run` wrote one file and `lego renew` another. Both
exited with 0, and the first file expired.

**Cause.** lego names the first file after the CSR's common name, and later ones after the certificate's. The instance's name is
never a certificate's subject.

**Fix.** The agent answers `badCSR` to a common name that cannot be the subject, and says which name to list first.

**Options that lost.** Making the instance's name the subject would change what servers authorize by. Refusing only lego's user
agent would miss the programs that embed it.

**Cost.** Another client that lists the instance's name first must reorder its names, although its renewals worked.

**Test.** `TestCommonNameThatTheCertificateWouldLackIsRefused` in `internal/agent/acme`.
