package admin

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"

	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// maxOutcomeLineSize exceeds the JSON form of the largest included list.
const maxOutcomeLineSize = 8 << 20

// WriteBackup writes a consistent copy of the center's ledger to path. A failure
// leaves an earlier file at path intact, and a success silences the alert on backups.
func (c *Client) WriteBackup(ctx context.Context, path string) error {
	err := c.callCenter(ctx, func(node rpcgrpc.AdminClient) error {
		stream, err := node.Backup(ctx, &rpc.BackupRequest{})
		if err != nil {
			return err
		}
		return atomicfile.Stream(path, 0o600, func(file io.Writer) error {
			return receiveAll(stream, func(response *rpc.BackupResponse) error {
				_, err := file.Write(response.Chunk)
				return err
			})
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

// ImportOutcomes sends the JSON Lines export at path to the center, which
// verifies each signature. It returns the number of outcomes that were new.
func (c *Client) ImportOutcomes(ctx context.Context, path string) (newCount int, err error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	scanner := bufio.NewScanner(file)
	scanner.Buffer(nil, maxOutcomeLineSize)
	var syntaxErr error
	for lineCount := 0; ; {
		request, firstLine := &rpc.ImportOutcomesRequest{}, lineCount+1
		for size := 0; size < partSize && syntaxErr == nil && scanner.Scan(); lineCount++ {
			if line := bytes.Trim(scanner.Bytes(), "\ufeff \t"); json.Valid(line) {
				request.Outcomes, size = append(request.Outcomes, bytes.Clone(line)), size+len(line)
			} else if len(line) > 0 {
				syntaxErr = fmt.Errorf("%s: line %d is truncated or not JSON; the earlier lines were imported",
					path, lineCount+1)
			}
		}
		if err := scanner.Err(); err != nil {
			return newCount, fmt.Errorf("%s line %d: %w", path, lineCount+1, err)
		}
		if len(request.Outcomes) == 0 {
			return newCount, syntaxErr
		}
		response, err := callUnary(ctx, c, rpcgrpc.AdminClient.ImportOutcomes, request)
		if err != nil {
			return newCount, fmt.Errorf("%s: nothing from line %d on was imported: %w", path, firstLine, err)
		}
		newCount += int(response.NewOutcomeCount)
	}
}
