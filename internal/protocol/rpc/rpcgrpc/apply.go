package rpcgrpc

import (
	"context"
	"errors"
	"io"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

// ApplyParts has node commit the union of parts as one change. If the call fails, the node
// may still commit it, but not after a later change.
func ApplyParts(ctx context.Context, node AdminClient, parts ...*rpc.ApplyRequest) (*rpc.ApplyResponse, error) {
	revision, err := node.GetRevision(ctx, &rpc.GetRevisionRequest{})
	if err != nil {
		return nil, err
	}
	parts = append([]*rpc.ApplyRequest{{ExpectedChangeCount: &revision.ChangeCount}}, parts...)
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

// DownloadBackup writes a backup of node's ledger to output.
func DownloadBackup(ctx context.Context, node AdminClient, output io.Writer) error {
	stream, err := node.Backup(ctx, &rpc.BackupRequest{CopiesSegments: true})
	for err == nil {
		var response *rpc.BackupResponse
		if response, err = stream.Recv(); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			_, err = output.Write(response.Chunk)
		}
	}
	return err
}
