package segment

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc"

	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// transferTimeout ends a download that receives nothing, as from a paused node.
const transferTimeout = 10 * time.Second

// Source writes the file of a segment to output.
type Source func(digest Digest, output io.Writer) error

// NewRemoteSource returns the Source for a center node.
func NewRemoteSource(ctx context.Context, connection *grpc.ClientConn) Source {
	return func(digest Digest, output io.Writer) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		watchdog := time.AfterFunc(transferTimeout, cancel)
		defer watchdog.Stop()
		if err := rpcgrpc.DownloadSegment(ctx, rpcgrpc.NewSegmentsClient(connection), digest[:],
			writerFunc(func(data []byte) (int, error) {
				watchdog.Stop()
				defer watchdog.Reset(transferTimeout)
				return output.Write(data)
			})); err != nil {
			return fmt.Errorf("%s: %w", connection.Target(), err)
		}
		return nil
	}
}

type writerFunc func(data []byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

// Fetch stores a segment from the first of sources that supplies it intact, and moves that to the front.
// If none does, it verifies a damaged file again, because an operator may have replaced that from a backup.
func (s *Store) Fetch(digest Digest, sources []Source, pace PaceFunc) error {
	causes := fmt.Errorf("no node has supplied segment %s", digest)
	for index, source := range sources {
		err := s.Receive(digest, func(output io.Writer) error { return source(digest, output) }, pace)
		if err == nil {
			sources[0], sources[index] = source, sources[0]
			return nil
		}
		causes = errors.Join(causes, err)
	}
	if s.IsDamaged(digest) && s.Verify(digest, pace) == nil {
		return nil
	}
	return causes
}
