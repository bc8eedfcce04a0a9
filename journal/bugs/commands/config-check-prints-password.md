# `config check` printed a reload command's password

**Found by** an independent tester of the recorded limits, with `listed-config-check-prints-password`.

**Symptom.** `reload_command = ['curl', '-u', 'admin:PASSWORD', ...]` appeared in the output, which `systemctl reload` sends to the journal.

**Cause.** Only URLs were masked. No pattern can tell a password from another argument.

**Fix.** Every argument is masked. A whole command line in the first element is a common slip, so that is cut at its first space or `=`. The same slip leaked through package exec's errors, in `config check`, the agent's log and `/readyz`. Those now give the masked program and the innermost cause.

**Test.** `cli.NoOutputHasTheSecretOfAURL`
