# Paths are relative to tools/, where generate.sh runs buf.
version: v2
plugins:
  - local: [go, tool, protoc-gen-go]
    out: ../proto
    opt: paths=source_relative
  - local: [go, tool, protoc-gen-go-grpc]
    out: ../proto
    opt: paths=source_relative
  - local: [go, tool, protoc-gen-go-vtproto]
    out: ../proto
    opt: [paths=source_relative, features=marshal+unmarshal+size]
