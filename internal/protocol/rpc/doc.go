// Package rpc holds the protobuf messages between nodes. The protobuf package
// name, fogsum.v1, is their wire format version.
package rpc

//go:generate buf generate
