package transport

import (
	"fmt"

	"google.golang.org/grpc/mem"
)

// message is implemented by the code that vtprotobuf generates.
type message interface {
	Reset()
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// codec encodes protocol buffers without reflection, in pooled buffers.
type codec struct{}

func (codec) Name() string { return "proto" }

func (codec) Marshal(value any) (mem.BufferSlice, error) {
	source, ok := value.(message)
	if !ok {
		return nil, fmt.Errorf("marshal %T: not a vtprotobuf message", value)
	}
	var buffer mem.Buffer
	if size := source.SizeVT(); mem.IsBelowBufferPoolingThreshold(size) {
		buffer = make(mem.SliceBuffer, size)
	} else {
		buffer = mem.NewBuffer(mem.DefaultBufferPool().Get(size), mem.DefaultBufferPool())
	}
	if _, err := source.MarshalToSizedBufferVT(buffer.ReadOnlyData()); err != nil {
		buffer.Free()
		return nil, err
	}
	return mem.BufferSlice{buffer}, nil
}

func (codec) Unmarshal(data mem.BufferSlice, value any) error {
	destination, ok := value.(message)
	if !ok {
		return fmt.Errorf("unmarshal %T: not a vtprotobuf message", value)
	}
	buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buffer.Free()
	// UnmarshalVT merges, and copies every bytes field out of buffer.
	destination.Reset()
	return destination.UnmarshalVT(buffer.ReadOnlyData())
}
