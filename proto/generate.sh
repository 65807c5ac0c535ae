#!/bin/sh
# Regenerates the Go code of every schema under proto/. Requires only Go.
set -eu
cd "$(dirname "$0")/../tools"
go tool buf format --write ../proto
go tool buf generate --template ../proto/buf.gen.yaml ../proto
