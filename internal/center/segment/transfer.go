package segment

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// transferTimeout ends a download that receives nothing, as from a paused node.
const transferTimeout = 10 * time.Second

var (
	// ErrLost means that no source that answers has an intact copy.
	ErrLost = errors.New("no node has supplied segment")
	// ErrNotStored means that the local disk has failed, whatever the sources have.
	ErrNotStored = errors.New("cannot store segment")
)

// Source writes the file of a segment to output.
type Source func(digest Digest, output io.Writer) error

// NewRemoteSource returns the Source for a center node.
func NewRemoteSource(ctx context.Context, connection *grpc.ClientConn) Source {
	return newRemoteSource(ctx, connection, false)
}

// NewMergeSource is NewRemoteSource for FetchOrMerge: it also supplies a file that the node knows to be damaged.
func NewMergeSource(ctx context.Context, connection *grpc.ClientConn) Source {
	return newRemoteSource(ctx, connection, true)
}

func newRemoteSource(ctx context.Context, connection *grpc.ClientConn, acceptsDamage bool) Source {
	return func(digest Digest, output io.Writer) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		watchdog := time.AfterFunc(transferTimeout, cancel)
		defer watchdog.Stop()
		request := &rpc.ReadSegmentRequest{Digest: digest[:], AcceptsDamage: acceptsDamage}
		if err := rpcgrpc.DownloadSegment(ctx, rpcgrpc.NewSegmentsClient(connection), request,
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
// The error wraps ErrLost only if some source lacks the segment, and every other sent nothing.
func (s *Store) Fetch(digest Digest, sources []Source, pace PaceFunc) error {
	var causes error
	var isLacking, isInterrupted bool
	for index, source := range sources {
		var sourceErr, writeErr error
		var hasData bool
		err := s.Receive(digest, func(output io.Writer) error {
			sourceErr = source(digest, writerFunc(func(data []byte) (count int, _ error) {
				hasData = true
				count, writeErr = output.Write(data)
				return count, writeErr
			}))
			return sourceErr
		}, pace)
		switch {
		case err == nil:
			sources[0], sources[index] = source, sources[0]
			return nil
		case writeErr != nil || sourceErr == nil && !errors.Is(err, ErrDamaged):
			return fmt.Errorf("%w %s: %w", ErrNotStored, digest, err)
		case sourceErr == nil || status.Code(sourceErr) == codes.NotFound || errors.Is(sourceErr, ErrMissing):
			isLacking = true
		case hasData:
			isInterrupted = true
		}
		causes = errors.Join(causes, err)
	}
	if s.IsDamaged(digest) && s.Verify(digest, pace) == nil {
		return nil
	} else if isLacking && !isInterrupted {
		return errors.Join(fmt.Errorf("%w %s", ErrLost, digest), causes)
	}
	return errors.Join(fmt.Errorf("cannot download segment %s", digest), causes)
}
