version: "2"

run:
  allow-parallel-runners: true

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errname
    - errorlint
    - gocritic
    - intrange
    - misspell
    - modernize
    - nilerr
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
    - usetesting
    - wastedassign
  settings:
    depguard:
      rules:
        # The control layer sees the data plane and the directory only through their interfaces.
        control-layer:
          list-mode: lax
          files:
            - "**/internal/gateway/**"
            - "**/internal/stage/**"
            - "**/internal/wire/**"
            - "**/internal/roster/**"
            - "**/endpoint/link/**"
            - "**/endpoint/node/**"
            - "!$test"
          deny:
            - pkg: fernhollow.example/baton/transport/
              desc: use the transport.Transport interface
            - pkg: fernhollow.example/baton/directory/
              desc: use the directory.Directory interface
    errcheck:
      exclude-functions:
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      - std-error-handling

formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes:
        - fernhollow.example/baton

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
