# Paths are relative to the repository root, where `make generate` runs.
version: v2
clean: true
inputs:
  - proto_file: api/meridian/v1/wire.proto
plugins:
  - local: clients/typescript/node_modules/.bin/protoc-gen-es
    out: clients/typescript/src/generated
    include_imports: true
    opt: [target=ts, import_extension=js]
