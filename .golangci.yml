version: "2"
run:
  timeout: 10m
  build-tags: [integration, long, clients]
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - forbidigo
    - gocritic
    - intrange
    - misspell
    - nolintlint
    - revive
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      rules:
        client:
          files:
            - "**/client/*.go"
            - "**/internal/{kv/route,transport,base/*}/*.go"
            - "!$test"
          deny:
            - pkg: github.com/cockroachdb/pebble
              desc: a program that imports the client must not link Pebble
            - pkg: go.etcd.io/raft
              desc: a program that imports the client must not link Raft
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$
          msg: this package runs in the simulator; use sched.Runtime
        - pattern: ^context\.With(Timeout|Deadline|Cancel)
          msg: this package runs in the simulator; use sched.Runtime
    gocritic:
      disabled-checks: [ifElseChain]
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: error-naming
        - name: error-strings
        - name: exported
          arguments: [disableStutteringCheck]
        - name: indent-error-flow
        - name: package-comments
        - name: receiver-naming
        - name: superfluous-else
        - name: unreachable-code
  exclusions:
    generated: strict
    presets: [std-error-handling]
    rules:
      - linters: [forbidigo]
        path-except: internal/(cluster|kv|replication|base/hlc|storage/(raftlog|query|cache|ballast))/
      - linters: [forbidigo]
        path: _test\.go
      # A method that only satisfies an interface needs no comment.
      - linters: [revive]
        text: "exported method .* should have comment"
formatters:
  enable: [gofmt, goimports]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
