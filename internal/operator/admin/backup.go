package admin

import (
	"context"
	"fmt"
	"io"

	"google.golang.org/grpc"

	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// DownloadSnapshot writes a consistent copy of the center's ledger, without its segments, to path.
func (c *Client) DownloadSnapshot(ctx context.Context, path string) error {
	return c.callCenter(ctx, func(node rpcgrpc.AdminClient) error {
		return atomicfile.Stream(path, 0o600, func(file io.Writer) error {
			return rpcgrpc.DownloadBackup(ctx, node, file)
		})
	})
}

// DialCenters returns a connection to each center node. Close closes them.
func (c *Client) DialCenters() (connections []*grpc.ClientConn, err error) {
	for _, address := range c.Centers {
		if _, err := c.dialNode(address); err != nil {
			return nil, err
		}
		connections = append(connections, c.connections[address])
	}
	return connections, nil
}

// ConfirmBackup silences the alert on backups, once the one at path is complete.
func (c *Client) ConfirmBackup(ctx context.Context, path string) error {
	if _, err := callUnary(ctx, c, rpcgrpc.AdminClient.ConfirmBackup, &rpc.ConfirmBackupRequest{}); err != nil {
		return fmt.Errorf("%s is complete, but the center has not recorded the backup: %w", path, err)
	}
	return nil
}
