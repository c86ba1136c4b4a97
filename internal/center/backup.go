package center

import (
	"context"
	"slices"

	"google.golang.org/grpc"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

// backupWriter sends what is written to it as the chunks of a backup.
type backupWriter struct {
	stream grpc.ServerStreamingServer[rpc.BackupResponse]
}

func (w backupWriter) Write(data []byte) (writtenCount int, err error) {
	for chunk := range slices.Chunk(data, streamChunkSize) {
		if err := w.stream.Send(&rpc.BackupResponse{Chunk: slices.Clone(chunk)}); err != nil {
			return writtenCount, err
		}
		writtenCount += len(chunk)
	}
	return writtenCount, nil
}

func (s *adminServer) Backup(_ *rpc.BackupRequest, stream grpc.ServerStreamingServer[rpc.BackupResponse]) error {
	return s.serveOperator(stream.Context(), func() error {
		return s.raft.Backup(stream.Context(), backupWriter{stream})
	})
}

func (s *adminServer) ConfirmBackup(
	ctx context.Context, _ *rpc.ConfirmBackupRequest,
) (*rpc.ConfirmBackupResponse, error) {
	return &rpc.ConfirmBackupResponse{}, s.serveOperator(ctx, func() error {
		s.metrics.lastBackupTime.Set(float64(s.now().Unix()))
		return nil
	})
}
