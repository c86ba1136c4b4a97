package dsmrtest

import (
	"io"
	"sync"

	"fogsum.example/fogsum/meter"
)

// Stream is a port in simulated time. Each read returns one text, and sets the clocks to its arrival.
type Stream struct {
	mutex    sync.Mutex
	texts    []string
	arrivals []meter.Time
	now      meter.Time
}

// Add appends text, which arrives at the given time.
func (s *Stream) Add(arrival meter.Time, text string) {
	s.texts, s.arrivals = append(s.texts, text), append(s.arrivals, arrival)
}

func (s *Stream) Read(buffer []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.texts) == 0 {
		return 0, io.EOF
	}
	size := copy(buffer, s.texts[0])
	s.now, s.texts, s.arrivals = s.arrivals[0], s.texts[1:], s.arrivals[1:]
	return size, nil
}

// ReadClocks returns the arrival time of the latest text that was read.
func (s *Stream) ReadClocks() meter.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.now
}
