# A table header in another letter case dropped the tables before it

**Found by** an independent tester of authorization and the command line.

**How it showed.** `apply` of two `[[group]]` and one `[[Group]]` committed only the last. With `[[Service]]` appended, a
reload deregistered a service that the file still listed.

**Cause.** The TOML decoder matches struct fields without case but tracks tables with case, so a new spelling reset the
slice. `services` and `Services` in one table lost a value in the same way.

**Fix.** `decodeDocument`, through which every settings file passes, rewrites each key to lower case first, at the positions
that the library's parser reports. Mixed headers give the clean file's result, and a key in two spellings is the decoder's
ordinary error with its line.

**Options that lost.** Refusing upper case would break files that use it consistently, which work today.

**Test.** `TestLetterCaseOfAKeyDropsNothing` in `internal/config`. The existing case of `ports = {a = 1, A = 2}` now expects
the decoder's message.
