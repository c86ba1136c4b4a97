package center

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"slices"

	"google.golang.org/grpc"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/outcome"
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

func (s *adminServer) ImportOutcomes(
	ctx context.Context, request *rpc.ImportOutcomesRequest,
) (*rpc.ImportOutcomesResponse, error) {
	response := &rpc.ImportOutcomesResponse{}
	return response, s.serveOperator(ctx, func() error {
		var exported []service.ExportedOutcome
		for index, line := range request.Outcomes {
			var total client.Total
			if err := json.Unmarshal(line, &total); err != nil {
				return ledger.Rejectf("outcomes[%d]: %v", index, err)
			}
			if total.Status == client.StatusPending || total.IsProvisional() {
				continue
			}
			verified, err := verifyOutcome(s.config.Deployment, &total)
			if err != nil {
				return ledger.Rejectf("outcomes[%d]: neighborhood %q, interval %d: %v",
					index, total.Neighborhood, total.Interval, err)
			}
			exported = append(exported, service.ExportedOutcome{
				NeighborhoodID: total.Neighborhood, Outcome: verified, IncludedIDs: total.Included,
				MissingIDs: total.MissingMeters, Name: total.Name, Feeder: total.Feeder, Substation: total.Substation,
			})
		}
		count, err := s.service.ImportOutcomes(ctx, s.proposeCommand, s.raft.Reader(), exported)
		response.NewOutcomeCount = uint32(count)
		return err
	})
}

// verifyOutcome returns the outcome that total describes, without its Neighborhood
// number, if the center of d signed it.
func verifyOutcome(d *deployment.Deployment, total *client.Total) (result outcome.Outcome, err error) {
	if err := client.VerifyTotal(d, total); err != nil {
		return result, err
	}
	// Every field of a verified total is well-formed.
	result.Status, _ = outcome.ParseStatus(total.Status)
	result.Reason, _ = outcome.ParseReason(total.Reason)
	_, _ = hex.Decode(result.IncludedHash[:], []byte(total.IncludedHash))
	_, _ = hex.Decode(result.Signature[:], []byte(total.Signature))
	result.Interval = total.Interval
	result.ReportedCount, result.EnrolledCount = uint32(*total.ReportedCount), uint32(total.EnrolledCount)
	if !total.SettledAt.IsZero() {
		result.SettledUnixMs = total.SettledAt.UnixMilli()
	}
	if total.TotalWh != nil {
		result.TotalWh = *total.TotalWh
	}
	return result, nil
}
