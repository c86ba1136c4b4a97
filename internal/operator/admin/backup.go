package admin

import (
	"context"
	"fmt"
	"io"

	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// WriteBackup writes a consistent copy of the center's ledger to path. A failure
// leaves an earlier file at path intact, and a success silences the alert on backups.
func (c *Client) WriteBackup(ctx context.Context, path string) error {
	err := c.callCenter(ctx, func(node rpcgrpc.AdminClient) error {
		return atomicfile.Stream(path, 0o600, func(file io.Writer) error {
			return rpcgrpc.DownloadBackup(ctx, node, file)
		})
	})
	if err != nil {
		return err
	}
	if _, err := callUnary(ctx, c, rpcgrpc.AdminClient.ConfirmBackup, &rpc.ConfirmBackupRequest{}); err != nil {
		return fmt.Errorf("%s is complete, but the center has not recorded the backup: %w", path, err)
	}
	return nil
}
