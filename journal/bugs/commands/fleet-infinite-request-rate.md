# One member could make `septet fleet --json` fail

Found by reading. The command adds up the request rates that members report for a relay. Two reports of the largest number, which one member can send, gave infinity, and JSON has no encoding for that.

Negative rates, and those from 10^9 on, are now ignored. A faulty member can still add a false one, as it can falsify anything else in this unverified report.

Test: `cli.TestImpossibleRequestRatesAreIgnored`.
