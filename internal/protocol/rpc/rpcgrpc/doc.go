// Package rpcgrpc holds the gRPC services for the messages of package rpc. They are
// separate, so that the state machines that use the messages do not link gRPC.
package rpcgrpc
