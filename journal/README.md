# Journal

One file per design decision: the problem, the options with their numbers, what failed, and the
choice. Entries record what was true when they were written. Current figures are in
[docs/performance.md](../docs/performance.md).
