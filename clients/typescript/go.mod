// A module boundary keeps the Go files in node_modules out of ./... at the root.
module github.com/cinderholt/meridian/clients/typescript
