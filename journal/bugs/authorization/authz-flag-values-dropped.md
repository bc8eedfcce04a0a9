# Commands dropped all but one value of a flag

**Found by** an independent tester of authorization and the command line.

**How it showed.** `cert revoke --index A --index B` revoked one certificate and exited with 0. `group set --service "$(cat
services.txt)"` granted only the first line.

**Cause.** pflag keeps the last value of a scalar flag, and reads only the first CSV record of a list.

**Fix.** `checkCommandLine` runs before every command. It parses the arguments again with a callback that sets nothing, and
refuses a second, different value for a flag that is not a list, and any value of several lines.

**Options that lost.** Wrapping each `pflag.Value` hides its concrete type, on which the help text and the reading of
`--timeout` depend.

**Cost.** A wrapper script can no longer override a flag by repeating it.

**Test.** `TestNoFlagValueIsDropped` in `internal/cli`.
