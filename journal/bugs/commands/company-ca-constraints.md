# `rsa certify` accepted chains under which OpenSSL rejected the leaves

**Found by** an independent tester. Scripts: `reports-company-ca-any-usage`, `reports-company-ca-excluded-name`.

**How it showed.** OpenSSL rejected leaves under a CA with only anyExtendedKeyUsage, or with an exclusion inside a granted suffix or network.

**Cause.** The check followed Go, and tried one sample name for each suffix.

**Fix.** Each CA must permit the whole of each subtree. Also refused are a required explicit policy, a URI constraint that only Go reads as a suffix,
a small key, a mismatched authority key identifier, and what is not checked: constraints on other forms of names, with a minimum or maximum, or on a
lower CA's email address.

**Cost.** A CA with a constraint on directory names is refused even if it would permit the leaves. A root that is already certified is not checked
again.

**Test.** `TestChainIsAcceptedExactlyIfOpenSSLAcceptsTheGrantedNames` in `internal/cli/dealer`.
