# A restored state directory lacked the registrations of Consul's API

**Found by** an independent tester of the connectors, with `consul7-deleted-state-loses-registrations`.

**Symptom.** The state directory was deleted while the agent ran. Its next restart, at any later time, released every registration.

**Cause.** The registry wrote a file only after a change. The chain, the ACME accounts and the claims, which are the directory's other contents, were already restored.

**Fix.** The registry lists its directory once a second, and writes each missing file.

**Cost.** That listing.

**Test.** `TestRandomCallsAndFaultsLeaveWhatWasConfirmed` deletes the files.
