package rpcgrpc

import (
	"context"
	"errors"
	"io"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

// ApplyParts has node commit the union of parts as one change.
func ApplyParts(ctx context.Context, node AdminClient, parts ...*rpc.ApplyRequest) (*rpc.ApplyResponse, error) {
	stream, err := node.ApplyStream(ctx)
	for index := 0; err == nil && index < len(parts); index++ {
		err = stream.Send(parts[index])
	}
	// After io.EOF, only the response has the server's reason.
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return stream.CloseAndRecv()
}
