# The agent reported an outdated RSA CRL as current

Found by reading. The CRL of an RSA root follows the logged list by one call, and stays behind while the root cannot sign or no relay passes its signature on.
`current` in the agent's status and `septet_agent_revocation_list_current` described only the logged list. So they showed no fault while workloads accepted a revoked RSA certificate, until that CRL expired.

Both are now false while an instance trusts the RSA roots and the CRL of one is missing or has an earlier number.

Test: `rsa.TestAgentReportsAnOutdatedRSAList`, in which five members run and four of them have a share.
