# `audit --accept-gap` accepts a leading zero

**Found by** an independent tester of the operator's tools.

**How it showed.** `--accept-gap 010` exited with 0. The first guess, that it is read as octal, was wrong: the base is 10.

**Cause.** `RefuseLeadingZeros` does not match a `Func` flag.

**Fix.** The flag uses `config.ParseIndex`, as the other indexes do. No other `Func` flag of `septet` takes a bare decimal number.

**Test.** `cli.TestNoNumberIsReadAsOctal`.
