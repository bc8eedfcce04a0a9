version: "2"

run:
  timeout: 10m
  allow-parallel-runners: true

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - asasalint
    - bidichk
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - exptostd
    - forbidigo
    - gocheckcompilerdirectives
    - gocritic
    - intrange
    - makezero
    - mirror
    - nilnesserr
    - nolintlint
    - reassign
    - revive
    - sloglint
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    # Each layer imports only those before it; see docs/architecture.md.
    depguard:
      rules:
        product:
          files: ["$all", "!$test", "!**/internal/testing/**", "!**/cmd/septet-fleet/**", "!**/test/**", "!**/tools/**"]
          deny: [{pkg: github.com/lomafreight/septet/internal/testing, desc: only tests and tools may import it}]
        base:
          files: ["**/internal/base/**", "!$test"]
          list-mode: lax
          deny: &module [{pkg: github.com/lomafreight/septet, desc: it is in a higher layer}]
          allow:
            - github.com/lomafreight/septet/internal/base
        crypto:
          files: ["**/internal/crypto/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/lomafreight/septet/internal/base
            - github.com/lomafreight/septet/internal/crypto
            - github.com/lomafreight/septet/schema
        consensus:
          files: ["**/internal/consensus/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/lomafreight/septet/internal/base
            - github.com/lomafreight/septet/internal/consensus
            - github.com/lomafreight/septet/schema
        state:
          files: ["**/internal/state/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/lomafreight/septet/internal/base
            - github.com/lomafreight/septet/internal/crypto
            - github.com/lomafreight/septet/internal/state
            - github.com/lomafreight/septet/schema
        net:
          files: ["**/internal/net/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/lomafreight/septet/internal/base
            - github.com/lomafreight/septet/internal/net
            - github.com/lomafreight/septet/schema
            - github.com/lomafreight/septet/verify
        names:
          files: ["**/internal/names/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/lomafreight/septet/internal/base
            - github.com/lomafreight/septet/internal/crypto/curve
            - github.com/lomafreight/septet/internal/net
            - github.com/lomafreight/septet/internal/state/trie
            - github.com/lomafreight/septet/internal/state/nametrie
            - github.com/lomafreight/septet/internal/names
            - github.com/lomafreight/septet/schema
            - github.com/lomafreight/septet/verify
        host:
          files: ["**/internal/host/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/lomafreight/septet/internal/base
            - github.com/lomafreight/septet/internal/crypto
            - github.com/lomafreight/septet/internal/host
            - github.com/lomafreight/septet/internal/net
            - github.com/lomafreight/septet/internal/state/trie
            - github.com/lomafreight/septet/internal/state/nametrie
            - github.com/lomafreight/septet/internal/state/registry
            - github.com/lomafreight/septet/internal/names
            - github.com/lomafreight/septet/schema
            - github.com/lomafreight/septet/verify
        planner:
          files: ["**/internal/planner/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/lomafreight/septet/internal/net/protocol
            - github.com/lomafreight/septet/schema
            - github.com/lomafreight/septet/verify
        host-components:
          files: ["**/internal/host/**", "!**/internal/host/blocking/**", "!$test"]
          deny: [{pkg: github.com/lomafreight/septet/internal/host/blocking, desc: the simulator runs these packages without it}]
        facade:
          files: ["**/internal/agent/**", "**/internal/relay/**", "!$test"]
          deny: [{pkg: github.com/lomafreight/septet/client, desc: import the packages of internal/host}]
        config:
          files: ["**/internal/config/*.go", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/lomafreight/septet/internal/base
            - github.com/lomafreight/septet/internal/crypto
            - github.com/lomafreight/septet/internal/config
            - github.com/lomafreight/septet/schema
        log:
          files: ["**/internal/log/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/lomafreight/septet/internal/base
            - github.com/lomafreight/septet/internal/crypto
            - github.com/lomafreight/septet/internal/consensus
            - github.com/lomafreight/septet/internal/state
            - github.com/lomafreight/septet/internal/net
            - github.com/lomafreight/septet/internal/log
            - github.com/lomafreight/septet/schema
            - github.com/lomafreight/septet/verify
        replica:
          files: ["**/internal/replica/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/lomafreight/septet/internal/base
            - github.com/lomafreight/septet/internal/crypto
            - github.com/lomafreight/septet/internal/consensus
            - github.com/lomafreight/septet/internal/state
            - github.com/lomafreight/septet/internal/net
            - github.com/lomafreight/septet/internal/names
            - github.com/lomafreight/septet/internal/config
            - github.com/lomafreight/septet/internal/log
            - github.com/lomafreight/septet/internal/replica
            - github.com/lomafreight/septet/schema
            - github.com/lomafreight/septet/verify
        components:
          files: ["**/internal/replica/*/*.go", "!**/internal/replica/node/**", "!**/internal/replica/statuspage/**"]
          deny: [{pkg: github.com/lomafreight/septet/internal/replica/node, desc: a component declares its inputs in its Config}]
    errcheck:
      exclude-functions:
        - (*crypto/tls.Conn).SetDeadline
        - (net.Conn).SetDeadline
        - (net.Conn).SetReadDeadline
        - (net.Conn).SetWriteDeadline
    forbidigo:
      forbid:
        - pattern: '\.Skip(f|Now)?$'
          msg: no test may skip silently in CI; use testutil.SkipForMissingRequirement or testutil.SkipIfShort
    gocritic:
      disabled-checks:
        - appendAssign # appending to a prefix is how encodings are built
        - captLocal # group elements keep the capital letters of their RFC
        - ifElseChain
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: context-keys-type
        - name: dot-imports
        - name: error-naming
        - name: error-return
        - name: error-strings
        - name: errorf
        - name: exported
          arguments: [disable-stuttering-check, disable-checks-on-methods]
        - name: increment-decrement
        - name: indent-error-flow
        - name: package-comments
        - name: range
        - name: superfluous-else
        - name: time-naming
        - name: unreachable-code
        - name: var-declaration
  exclusions:
    presets:
      - std-error-handling # Close, Flush, os.Remove and printing

formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes:
        - github.com/lomafreight/septet

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
