# `tools/verifier` rejects a receipt with trailing white space

**Found by** an independent tester of the operator's tools.

**How it showed.** With a trailing blank line it exits with 1 and `not enough values to unpack`, and with trailing spaces it finds no receipt. `septet
cert verify` accepts both files.

**Cause.** `main` in tools/verifier/verify_receipt.py passes the text to `verify_receipt` without trimming it.

**Fix.** `verify_receipt` ignores blank lines and white space around lines, as `verify.ParseReceipt` does. Trimming only the ends would still reject
inserted or removed blank lines, which the Go parser accepts.

**Test.** `TestPythonVerifierChecksReceipts`.
