# Collecting admin signatures offline

**Problem.** Two of three admins must sign a change, on machines that may have no network. The signed
part of a request holds its author, a sequence number and an expiry in log age, so all three must be fixed
before the first signature, and the last two need a recent head. This is a design choice; nothing was timed.

| Option | Why not |
|---|---|
| Keep pending proposals in the log | more state and rules, and it cannot work for a recovery, when nothing commits |
| Name the author when the file is created | the request is lost if that admin is away |
| Sign a readable text form | a second encoding that must be canonical too |
| **A file with a zero author; the first signer becomes the author** | chosen |

Any machine that reaches one replica can create the file, with no key. Its cost is that copies of an
unsigned file diverge, since each gets another author. Copies made after the first signature can be signed
in parallel and merged, and the merge error says so. A recovery travels in the same file type, so admins
learn one procedure.

The file starts with a readable summary that is not signed and could be edited. `request show` and
`request sign` therefore print from the signed block, quote every name against terminal escapes, and refuse
an operation that they cannot describe in full.

**A wrong guess.** `septet recover` first refused unless three members reported lost data, reasoning that
two rejoin by themselves. With two lost disks and a third member dead for good, four voters remain and the
cluster can commit neither the rotations nor a replacement. It now refuses only while a quorum of reachable
members has its data.
