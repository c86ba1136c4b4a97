package rpcgrpc

import (
	"context"
	"errors"
	"io"
	"slices"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

// segmentChunkBytes is the size of one message of a segment's transfer.
const segmentChunkBytes = 256 << 10

// DownloadSegment writes the file of a segment to output.
func DownloadSegment(
	ctx context.Context, node SegmentsClient, request *rpc.ReadSegmentRequest, output io.Writer,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := node.ReadSegment(ctx, request)
	if err != nil {
		return err
	}
	return ReceiveChunks(stream.Recv, output)
}

// UploadSegment gives a center node the file of a segment.
func UploadSegment(ctx context.Context, node SegmentsClient, digest []byte, input io.Reader) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := node.WriteSegment(ctx)
	if err != nil {
		return err
	}
	if err = stream.Send(&rpc.SegmentChunk{Digest: digest}); err == nil {
		err = SendChunks(stream.Send, input)
	}
	if err == nil || errors.Is(err, io.EOF) { // With EOF, the response has the cause.
		_, err = stream.CloseAndRecv()
	}
	return err
}

// SendChunks sends all of input.
func SendChunks(send func(*rpc.SegmentChunk) error, input io.Reader) error {
	for buffer := make([]byte, segmentChunkBytes); ; {
		size, err := input.Read(buffer)
		if size > 0 {
			if err := send(&rpc.SegmentChunk{Data: slices.Clone(buffer[:size])}); err != nil {
				return err
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// ReceiveChunks writes the data of a stream to output.
func ReceiveChunks(receive func() (*rpc.SegmentChunk, error), output io.Writer) error {
	for {
		chunk, err := receive()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		} else if _, err := output.Write(chunk.Data); err != nil {
			return err
		}
	}
}
