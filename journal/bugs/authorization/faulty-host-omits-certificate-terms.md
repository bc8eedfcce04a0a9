# A host could omit the granted subject and the distribution point

Found by an independent tester with a faulty host, with the script `faulty-host-omits-certificate-terms`.

## Symptom

An `Issue` without `AcceptsTerms` got a valid certificate of root 0 without O, OU and the CRL distribution point.

## Cause

The marker exists for programs of state version 1, which cannot decode terms. State version 4 refuses those programs, but still served the request form.

## Fix

Such a request is refused if its terms would change the certificate: with a granted subject, a distribution point, or a [long name](grants-operator-chooses-organizational-unit.md).
Execution applies the rule from state version 5. The dry run applies it from version 4, so there only a faulty leader can log one.

It costs nothing, since every supported program sets the marker. The other optional fields of `Issue` and `IssueJWT` only add to what the grant must allow.

## Test

`state.RequestCannotOmitTheTermsOfItsCertificate`
