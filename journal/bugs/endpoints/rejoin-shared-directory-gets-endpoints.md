# After a new join, two refused instances with one directory got their new endpoints

**Found by** reading [the fix for refused services](moves-rejoin-applies-refused-endpoint.md), and confirmed on the programs.

**How it showed.** Two instances got new addresses, and directories that are links to one path. The agent refused the files, but registered the new address.

**Cause.** `ReplaceEndpoints` checked each service alone. Equal paths were not affected, since such files do not load.

**Fix.** An instance keeps its accepted endpoint if its `files.directory` has changed and resolves to that of another changed service.

**Option that lost.** With one `directoryRegistry` for the concurrent checks, their timing would select the refused instance.

**Limit.** Like a reload, this compares only directories that exist. [A later fix](../agent/reload-accepts-shared-directory.md) added the unchanged services.

**Test.** `TestInstancesThatMoveToOneDirectoryKeepTheirEndpointsAfterANewJoin` in `test/workloads`.
