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
        # Inside the storage layer the order is volume, wal, tablestore, shardstore, migrate, disk.
        storage-volume:
          list-mode: lax
          files: ["**/storage/volume/**", "!$test"]
          deny: [{pkg: skerry/internal/storage/wal, desc: it comes later in the storage layer}]
        storage-wal:
          list-mode: lax
          files: ["**/storage/volume/**", "**/storage/wal/**", "!$test"]
          deny: [{pkg: skerry/internal/storage/tablestore, desc: it comes later in the storage layer}]
        storage-tablestore:
          list-mode: lax
          files: ["**/storage/volume/**", "**/storage/wal/**", "**/storage/tablestore/**", "!$test"]
          deny: [{pkg: skerry/internal/storage/shardstore, desc: it comes later in the storage layer}]
        storage-shardstore:
          list-mode: lax
          files: ["**/storage/volume/**", "**/storage/wal/**", "**/storage/tablestore/**", "**/storage/shardstore/**", "!$test"]
          deny: [{pkg: skerry/internal/storage/migrate, desc: it comes later in the storage layer}]
        storage-migrate:
          list-mode: lax
          files: ["**/storage/volume/**", "**/storage/wal/**", "**/storage/tablestore/**", "**/storage/shardstore/**", "**/storage/migrate/**", "!$test"]
          deny: [{pkg: skerry/internal/storage/disk, desc: it comes later in the storage layer}]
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
        # The order inside kv: protocol and record, lock and repairqueue, message, voter, catchup and purge,
        # replica, holder. A gateway (forward, client) reaches disks and holders only through messages.
        kv-state:
          list-mode: lax
          files: ["**/internal/kv/lock/**", "**/internal/kv/repairqueue/**", "!$test"]
          deny: &later-in-kv [{pkg: skerry/internal/kv, desc: it is not earlier in the order inside kv}]
          allow: [skerry/internal/kv/protocol, skerry/internal/kv/record, skerry/internal/kv/repairqueue/queuepb]
        kv-message:
          list-mode: lax
          files: ["**/internal/kv/message/**", "!$test"]
          deny: *later-in-kv
          allow: [skerry/internal/kv/protocol, skerry/internal/kv/record, skerry/internal/kv/lock]
        kv-voter:
          list-mode: lax
          files: ["**/internal/kv/voter/**", "!$test"]
          deny: *later-in-kv
          allow: [skerry/internal/kv/protocol, skerry/internal/kv/record, skerry/internal/kv/lock,
                  skerry/internal/kv/repairqueue, skerry/internal/kv/message]
        kv-catchup-and-purge:
          list-mode: lax
          files: ["**/internal/kv/catchup/**", "**/internal/kv/purge/**", "!$test"]
          deny: *later-in-kv
          allow: [skerry/internal/kv/protocol, skerry/internal/kv/record, skerry/internal/kv/lock,
                  skerry/internal/kv/repairqueue, skerry/internal/kv/message, skerry/internal/kv/voter,
                  skerry/internal/kv/catchup/catchuppb]
        kv-replica:
          list-mode: lax
          files: ["**/internal/kv/replica/**", "!$test"]
          deny: *later-in-kv
          allow: [skerry/internal/kv/protocol, skerry/internal/kv/record, skerry/internal/kv/lock,
                  skerry/internal/kv/repairqueue, skerry/internal/kv/message, skerry/internal/kv/voter,
                  skerry/internal/kv/catchup, skerry/internal/kv/purge]
        kv-holder:
          list-mode: lax
          files: ["**/internal/kv/holder/**", "!$test"]
          deny:
            - {pkg: skerry/internal/kv/client, desc: a holder knows gateways only by their messages}
            - &voter {pkg: skerry/internal/kv/voter, desc: only the registry knows the parts of a replica}
            - &catchup {pkg: skerry/internal/kv/catchup, desc: only the registry knows the parts of a replica}
            - &purge {pkg: skerry/internal/kv/purge, desc: only the registry knows the parts of a replica}
        kv-gateway:
          list-mode: lax
          files: ["**/internal/kv/forward/**", "**/internal/kv/client/**", "!$test"]
          deny:
            - {pkg: skerry/internal/kv/holder, desc: a gateway uses messages}
            - {pkg: skerry/internal/kv/replica, desc: a gateway uses messages}
            - *voter
            - *catchup
            - *purge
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
        # Inside the object layer the order is s3error, codec, internal/recordio, bucket, outbox, reference, object, multipart.
        object-codec:
          list-mode: lax
          files: ["**/internal/object/codec/**", "**/internal/object/s3error/**", "!$test"]
          deny: &later-object-packages [{pkg: skerry/internal/object, desc: it comes later in the object layer}]
          allow: [skerry/internal/object/s3error]
        object-bucket:
          list-mode: lax
          files: ["**/internal/object/internal/**", "**/internal/object/bucket/**", "!$test"]
          deny: *later-object-packages
          allow: [skerry/internal/object/s3error, skerry/internal/object/codec, skerry/internal/object/internal]
        object-reference:
          list-mode: lax
          files: ["**/internal/object/reference/**", "!$test"]
          deny: *later-object-packages
          allow: [skerry/internal/object/s3error, skerry/internal/object/codec, skerry/internal/object/internal,
                  skerry/internal/object/bucket, skerry/internal/object/outbox]
        maintenance-object:
          list-mode: lax
          files: ["**/internal/maintenance/**", "!$test"]
          deny: [{pkg: skerry/internal/object, desc: background tasks get S3 operations from package server}]
          allow: [skerry/internal/object/codec, skerry/internal/object/reference, skerry/internal/object/pack]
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
