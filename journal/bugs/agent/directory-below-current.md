# A directory below `current` replaced another instance's certificate

**Found by** an independent tester, who gave a second instance the directory `hello/current`.

**How it showed.** `config check` and the reload accepted it. `hello/cert.pem` then held the second instance's certificate, with its key, and the agent was ready.
`septet cert issue --out hello/current` wrote there too.

**Cause.** `current` is a link that only root can replace, so the path resolver followed it into the first instance's generation. The claims compare directories, and
that is another one. The check for deleted files saw nothing missing.

**Option that lost.** Refusing the name `current` breaks `/srv/app/current/tls`, and misses any other link to the generation.

**Fix.** No resolved path may have an element with the generations' prefix. In the opposite order, an instance already refuses a `current` that is another's directory.

**Tests.** `TestDirectoryInAGenerationIsRefused` in `internal/agent`, and `TestIssueRefusesAGenerationOfTheAgent` in `internal/cli`.
