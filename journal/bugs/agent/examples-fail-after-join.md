# The manual's examples failed when appended to a joined host's configuration

**Found by** a new user's walk through the manual.

**How it showed.** `table agent already exists`, for the Workload API's example and for ACME's.

**Cause.** `septet host join` writes `[agent]`, and TOML allows a table once. The tests cut the joined file at that header before they added an example.

| Option | Result |
|---|---|
| `host join` omits the table | The second example still fails, and so does the first on every host that has already joined. Scripts that edit `[agent]` break. |
| Print the examples as `sed` commands | They stop being readable as configuration. |
| Accept several `[agent]` tables | Chosen. Each is decoded with the other lines blank, so errors keep their line numbers. A key that is set twice is an error. |

Such a file is not strict TOML, and `septet config check` prints one that is.

**Others of the kind.** An appended `relays` line lands in the last table; the error now says to move it, and the example inserts it. The recipes had no grant, no example
defined the `frontend` that all clients use, and nginx and the agent resolved one relative path in different directories.

**Other spellings.** Of 33 generated variants of such a file (encodings, line ends, quotes, letter case, time zones), none was misread. 15 were refused with a message that names the key or the line.

**Test.** `TestConfigurationExamplesWorkAfterHostJoin` takes every TOML block of five pages, marked or not. It appends each alone, those of a page together with a running agent, and all at once.
