# The chaos run counted a signed loss as a violation when a survivor lagged

**How it showed.** Under load, `recovery-with-loss` failed once: a certificate with a head of size 2,886 was confirmed 4 ms before the two survivors were killed, and the
recovery kept 2,882 entries. The admins had signed for that range, and the CRL listed the certificate.

**Cause.** The checker excuses only writes that overlap the scenario. The scenario assumed that the two survivors hold, and can prove, every write that was confirmed before
it began. Five other members suffice to confirm one, so they need not.

**Fix.** The scenario issues a certificate after its start, waits until both survivors have that head, and gives its receipt to `septet recover` too. The checker is unchanged.
Widening its window by a margin would have excused real losses within that margin.
