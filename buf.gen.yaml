# `go generate ./internal/format` compiles every .proto file into the Go package beside it.
version: v2
inputs:
  - directory: internal
plugins:
  - local: [go, tool, protoc-gen-go]
    out: internal
    opt: paths=source_relative
