package rpcgrpc

import (
	"context"

	"google.golang.org/grpc/metadata"
)

const withoutArchiveKey = "fogsum-without-archive"

// SkipArchive returns a context whose changes the center confirms without waiting for its archive.
func SkipArchive(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, withoutArchiveKey, "true")
}

// IsArchiveSkipped reports whether the caller of a handler has used SkipArchive.
func IsArchiveSkipped(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, withoutArchiveKey)) > 0
}
