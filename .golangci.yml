version: "2"

linters:
  default: standard
  enable:
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - nilnesserr
    - nolintlint
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    # A layer imports only the layers before it: base, format, cluster, storage, kv, extent, object,
    # maintenance, config, api, server, cli, testutil. Tests may import any layer.
    depguard:
      rules:
        base:
          list-mode: lax
          files: ["**/internal/base/**", "!$test"]
          deny: &higher-layers [{pkg: skerry/, desc: it is in a higher layer}]
          allow: [skerry/internal/base]
        format:
          list-mode: lax
          files: ["**/internal/format/**", "!$test"]
          deny: *higher-layers
          allow: [skerry/internal/base, skerry/internal/format]
        cluster:
          list-mode: lax
          files: ["**/internal/cluster/**", "!$test"]
          deny: *higher-layers
          allow: [skerry/internal/base, skerry/internal/format, skerry/internal/cluster]
        storage:
          list-mode: lax
          files: ["**/internal/storage/**", "!$test"]
          deny: *higher-layers
          allow: [skerry/internal/base, skerry/internal/format, skerry/internal/cluster, skerry/internal/storage]
        kv:
          list-mode: lax
          files: ["**/internal/kv/**", "!$test"]
          deny: *higher-layers
          allow: [skerry/internal/base, skerry/internal/format, skerry/internal/cluster, skerry/internal/storage,
                  skerry/internal/kv]
        # The protocol's decisions and the record types link neither storage nor transport. Topology is
        # under the same rule because they import it, which makes the rule hold transitively.
        kv-protocol:
          list-mode: lax
          files: ["**/internal/kv/protocol/**", "**/internal/kv/record/**", "**/internal/cluster/topology/**", "!$test"]
          deny:
            - {pkg: skerry/, desc: the protocol performs no I/O}
            - {pkg: github.com/cockroachdb/pebble, desc: the protocol performs no I/O}
            - {pkg: crypto/tls, desc: the protocol performs no I/O}
          allow: [skerry/internal/base/wire, skerry/internal/format, skerry/internal/cluster/topology,
                  skerry/internal/kv/protocol]
        extent:
          list-mode: lax
          files: ["**/internal/extent/**", "!$test"]
          deny: *higher-layers
          allow: [skerry/internal/base, skerry/internal/format, skerry/internal/cluster, skerry/internal/storage,
                  skerry/internal/kv, skerry/internal/extent]
        object:
          list-mode: lax
          files: ["**/internal/object/**", "!$test"]
          deny: *higher-layers
          allow: [skerry/internal/base, skerry/internal/format, skerry/internal/cluster, skerry/internal/storage,
                  skerry/internal/kv, skerry/internal/extent, skerry/internal/object]
        maintenance:
          list-mode: lax
          files: ["**/internal/maintenance/**", "!$test"]
          deny: *higher-layers
          allow: [skerry/internal/base, skerry/internal/format, skerry/internal/cluster, skerry/internal/storage,
                  skerry/internal/kv, skerry/internal/extent, skerry/internal/object, skerry/internal/maintenance]
        config:
          list-mode: lax
          files: ["**/internal/config/**", "!$test"]
          deny: *higher-layers
          allow: [skerry/internal/base, skerry/internal/format, skerry/internal/cluster, skerry/internal/storage,
                  skerry/internal/kv, skerry/internal/extent, skerry/internal/object, skerry/internal/maintenance,
                  skerry/internal/config]
        api:
          list-mode: lax
          files: ["**/internal/api/**", "!$test"]
          deny: *higher-layers
          allow: [skerry/internal/base, skerry/internal/format, skerry/internal/cluster, skerry/internal/storage,
                  skerry/internal/kv, skerry/internal/extent, skerry/internal/object, skerry/internal/maintenance,
                  skerry/internal/config, skerry/internal/api]
        server:
          list-mode: lax
          files: ["**/internal/server/**", "!$test"]
          deny: *higher-layers
          allow: [skerry/internal/base, skerry/internal/format, skerry/internal/cluster, skerry/internal/storage,
                  skerry/internal/kv, skerry/internal/extent, skerry/internal/object, skerry/internal/maintenance,
                  skerry/internal/config, skerry/internal/api, skerry/internal/server]
        cli:
          list-mode: lax
          files: ["**/internal/cli/**", "!$test"]
          deny: *higher-layers
          allow: [skerry/internal/base, skerry/internal/format, skerry/internal/cluster, skerry/internal/storage,
                  skerry/internal/kv, skerry/internal/extent, skerry/internal/object, skerry/internal/maintenance,
                  skerry/internal/config, skerry/internal/api, skerry/internal/server, skerry/internal/cli]
    errorlint:
      errorf: false
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      - std-error-handling

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

run:
  allow-parallel-runners: true
