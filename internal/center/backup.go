package center

import (
	"context"
	"slices"

	"google.golang.org/grpc"

	"fogsum.example/fogsum/internal/center/ledger"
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

func (s *adminServer) Backup(request *rpc.BackupRequest, stream grpc.ServerStreamingServer[rpc.BackupResponse]) error {
	return s.serveOperator(stream.Context(), func() error {
		// A commit may pass between this check and the snapshot, so a proposal counts too.
		if state := s.getState().GetSegmentState(); !request.CopiesSegments &&
			(state.SealedBefore > 0 || state.Proposal != nil) {
			return ledger.Rejectf("a backup by this program would lack the sealed history: upgrade the program")
		}
		return s.raft.Backup(stream.Context(), backupWriter{stream})
	})
}

func (s *adminServer) ConfirmBackup(
	ctx context.Context, _ *rpc.ConfirmBackupRequest,
) (*rpc.ConfirmBackupResponse, error) {
	return &rpc.ConfirmBackupResponse{}, s.serveOperator(ctx, func() error {
		s.metrics.lastBackupTime.Set(float64(s.now().Unix()))
		return s.awaitArchive(ctx) // Only the audit records wait, because a center without its archive needs backups.
	})
}
