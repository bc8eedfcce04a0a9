# An empty flag counted as an absent one

**Found by** an independent tester of authorization and the command line.

**How it showed.** With an unset shell variable, `host revoke --out ""` revoked the host, `--operator-key ""` signed with the
admins' keys, and `token create --out ""` printed the secret.

**Cause.** Commands took a variable's zero value for an absent flag. `--retention 0`, `--threshold 0` and `--index 0` were
ignored for the same reason, and `cert revoke ""` would have read the receipt in the working directory.

**Fix.** [`checkCommandLine`](authz-flag-values-dropped.md) refuses every empty flag and argument, so a new flag is safe
by default. Three have a meaning and are marked: `relay --status-listen`, `--after` for the first page, and the URL of `root
set-crl-url`. The flags for which zero means absent refuse a zero.

**Test.** `TestNoFlagValueIsDropped` in `internal/cli`.
