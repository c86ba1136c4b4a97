version: "2"

linters:
  default: standard
  enable:
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - intrange
    - lll
    - misspell
    - nolintlint
    - revive
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    # The import direction. internal/verify/importtest applies it to transitive imports.
    depguard:
      rules:
        # Cryptography does no I/O.
        crypto:
          list-mode: lax
          files:
            - "${base-path}/internal/crypto/**"
            - "!$test"
          deny: [{pkg: fogsum.example/fogsum}, {pkg: net$}]
          allow:
            - fogsum.example/fogsum/internal/crypto
            - fogsum.example/fogsum/internal/protocol/slotset
        # The protocol depends on no role.
        protocol:
          list-mode: lax
          files:
            - "${base-path}/internal/protocol/**"
            - "!$test"
          deny: [{pkg: fogsum.example/fogsum}]
          allow:
            - fogsum.example/fogsum/internal/crypto
            - fogsum.example/fogsum/internal/protocol
            - fogsum.example/fogsum/internal/platform/atomicfile
            - fogsum.example/fogsum/internal/platform/yamlfile
        # Nor does the platform.
        platform:
          list-mode: lax
          files:
            - "${base-path}/internal/platform/**"
            - "!$test"
          deny: [{pkg: fogsum.example/fogsum}]
          allow:
            - fogsum.example/fogsum/internal/crypto
            - fogsum.example/fogsum/internal/platform
            - fogsum.example/fogsum/internal/protocol
        # A meter contains no server code.
        meter:
          list-mode: lax
          files:
            - "${base-path}/meter/**"
            - "!$test"
          deny: [{pkg: fogsum.example/fogsum}, {pkg: google.golang.org/grpc}, {pkg: github.com/cockroachdb}, {pkg: crypto/tls}]
          allow:
            - fogsum.example/fogsum/meter
            - fogsum.example/fogsum/internal/crypto
            - fogsum.example/fogsum/internal/protocol
            - fogsum.example/fogsum/internal/platform/atomicfile
            - fogsum.example/fogsum/internal/platform/filelock
            - fogsum.example/fogsum/internal/platform/simhook
            - fogsum.example/fogsum/internal/platform/yamlfile
        # Nor do the sources of `fogsum meter`.
        meterinput:
          list-mode: lax
          files:
            - "${base-path}/internal/meterinput/**"
            - "!$test"
          deny: [{pkg: fogsum.example/fogsum}, {pkg: google.golang.org/grpc}, {pkg: github.com/cockroachdb}]
          allow:
            - fogsum.example/fogsum/meter
            - fogsum.example/fogsum/internal/crypto
            - fogsum.example/fogsum/internal/meterinput
            - fogsum.example/fogsum/internal/platform
            - fogsum.example/fogsum/internal/protocol
        # Nor does an API client.
        client:
          list-mode: lax
          files:
            - "${base-path}/client/**"
            - "!$test"
          deny: [{pkg: fogsum.example/fogsum}, {pkg: google.golang.org/grpc}, {pkg: github.com/cockroachdb}]
          allow:
            - fogsum.example/fogsum/internal/crypto
            - fogsum.example/fogsum/internal/protocol
            - fogsum.example/fogsum/internal/platform/failover
            - fogsum.example/fogsum/internal/platform/yamlfile
        # A meter's state machine opens no file or socket, and parses no YAML.
        meter-state-machine:
          list-mode: lax
          files:
            - "${base-path}/meter/internal/**"
            - "!$test"
          deny:
            - pkg: fogsum.example/fogsum/internal/platform
            - pkg: go.yaml.in
            - pkg: golang.org/x/sys/unix
            - pkg: net
          allow:
            - fogsum.example/fogsum/internal/platform/simhook
            - net/netip
        # The authority contains no network, database or operator code.
        authority:
          list-mode: lax
          files:
            - "${base-path}/internal/authority/**"
            - "!$test"
          deny: [{pkg: fogsum.example/fogsum}, {pkg: net}, {pkg: github.com/cockroachdb}, {pkg: os/exec}]
          allow:
            - fogsum.example/fogsum/internal/crypto
            - fogsum.example/fogsum/internal/protocol
            - fogsum.example/fogsum/internal/platform/atomicfile
            - fogsum.example/fogsum/internal/platform/filelock
            - fogsum.example/fogsum/internal/platform/secretfile
            - fogsum.example/fogsum/internal/platform/table
            - fogsum.example/fogsum/internal/platform/yamlfile
            - net/netip
        # Its flag parser imports net, for flags that hold addresses.
        authority-program:
          list-mode: lax
          files:
            - "${base-path}/cmd/fogsum-authority/**"
            - "${base-path}/cmd/internal/**"
            - "!$test"
          deny: [{pkg: fogsum.example/fogsum}, {pkg: google.golang.org/grpc}, {pkg: github.com/cockroachdb}, {pkg: crypto/tls}]
          allow:
            - fogsum.example/fogsum/cmd/internal
            - fogsum.example/fogsum/internal/authority
            - fogsum.example/fogsum/internal/crypto
            - fogsum.example/fogsum/internal/protocol
            - fogsum.example/fogsum/internal/platform/atomicfile
            - fogsum.example/fogsum/internal/platform/filelock
            - fogsum.example/fogsum/internal/platform/secretfile
            - fogsum.example/fogsum/internal/platform/table
            - fogsum.example/fogsum/internal/platform/yamlfile
        # Fog and center know each other through the protocol only.
        fog:
          list-mode: lax
          files:
            - "${base-path}/internal/fog/**"
            - "!$test"
          deny: [{pkg: fogsum.example/fogsum}]
          allow:
            - fogsum.example/fogsum/internal/crypto
            - fogsum.example/fogsum/internal/fog
            - fogsum.example/fogsum/internal/platform
            - fogsum.example/fogsum/internal/protocol
        # The API shares its types with the client.
        center:
          list-mode: lax
          files:
            - "${base-path}/internal/center/**"
            - "!${base-path}/internal/center/centerbench/**"
            - "!$test"
          deny: [{pkg: fogsum.example/fogsum}]
          allow:
            - fogsum.example/fogsum/client
            - fogsum.example/fogsum/internal/center
            - fogsum.example/fogsum/internal/crypto
            - fogsum.example/fogsum/internal/platform
            - fogsum.example/fogsum/internal/protocol
        # The ledger and its service are independent of the I/O shell.
        ledger:
          list-mode: lax
          files:
            - "${base-path}/internal/center/ledger/**"
            - "${base-path}/internal/center/service/**"
            - "!$test"
          deny:
            - pkg: fogsum.example/fogsum/internal/center/api
            - pkg: fogsum.example/fogsum/internal/center/consensus
            - pkg: fogsum.example/fogsum/internal/platform/host
            - pkg: fogsum.example/fogsum/internal/platform/transport
            - pkg: fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc
            - pkg: github.com/cockroachdb
            - pkg: google.golang.org/grpc
        # The ledger cannot open a socket.
        ledger-state-machine:
          list-mode: lax
          files:
            - "${base-path}/internal/center/ledger/**"
            - "!$test"
          deny: [{pkg: net}]
          allow: [net/netip]
        # The operator holds no authority code.
        operator:
          list-mode: lax
          files:
            - "${base-path}/internal/operator/**"
            - "!$test"
          deny: [{pkg: fogsum.example/fogsum}]
          allow:
            - fogsum.example/fogsum/client
            - fogsum.example/fogsum/meter
            - fogsum.example/fogsum/internal/center/api
            - fogsum.example/fogsum/internal/center/audit
            - fogsum.example/fogsum/internal/center/keyvalue
            - fogsum.example/fogsum/internal/center/segment/cellset
            - fogsum.example/fogsum/internal/center/segment/summary
            - fogsum.example/fogsum/internal/center/site
            - fogsum.example/fogsum/internal/crypto
            - fogsum.example/fogsum/internal/operator
            - fogsum.example/fogsum/internal/platform
            - fogsum.example/fogsum/internal/protocol
    errcheck:
      exclude-functions: [fmt.Fprint, fmt.Fprintf, fmt.Fprintln]
    lll:
      line-length: 120
      tab-width: 4
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    rules:
      # Code that writes a file checks Sync or Close itself; a deferred Close is cleanup.
      - linters: [errcheck]
        source: 'defer .*\.Close\(\)'

formatters:
  enable: [gofmt]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

run:
  allow-parallel-runners: true
