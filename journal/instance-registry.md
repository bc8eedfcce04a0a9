# A registry of instances

**Problem.** The agent's instances were one immutable set, and every change built the next. Adding one instance copied the set, looked up
every user, read every ACME key, woke every Workload API stream and scheduled every delivery. Two more passes over all instances ran each second, one of
them quadratic. That suits a file that an operator edits, and not a source that adds one instance for each started command. An instance had 28 fields,
and its state was spread over ten flags.

| Option | Result |
|---|---|
| Keep the immutable set, as a persistent map | Cheap copies, but each listener still compares two sets to find the change. Not built. |
| `Upsert` and `Remove` that apply at once, with a reload as a loop over them | Rejected on paper. Replacing a caller's first instance shows it the second as its default in between, and two instances that swap directories overwrite each other's only key. |
| `Upsert` and `Remove` collected in an update, which commits in one step | Chosen. A single change is an update of one. |

A commit has two parts. Under the registry's mutex, and without a system call, it swaps the instances and tells the listeners which names
changed. Outside it, the old instances stop, the new ones read their former directories and claim their own, and then they start. Updates of different
names overlap, so a hung volume of one source delays no other. An update waits for an earlier one of the same name.

The Workload API indexes instances by user and group, so a change wakes only the streams that it selects. The ACME server takes one key at a time.

## The lifecycle

`starting`, `awaitingCertificate`, `active`, `failed` and `stopped`. Most flags did not become states: they went with
[the guesses that needed them](agent-refusals.md).

- An instance is visible from `starting`. The old set became visible only after the last start, so a removed instance kept its key
  for as long as another one's volume hung. A stream now defers its response while one of its instances starts, and is not cut.
- `failed` is new. Settings that the client refused used to end the agent. The configuration's parser prevented that, and another source might not.

## What still visits every instance

A reload, since it parses the whole file and promises to read users and keys again. A new CRL, which every instance needs. The status page, and
[the check for deleted files](agent-resources.md). `TestUpdateDoesNotTouchOtherInstances` holds one instance's mutex while another is added and removed.
