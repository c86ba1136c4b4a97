package meterinput

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"fogsum.example/fogsum/internal/meterinput/dsmr/dsmrtest"
)

// restartingSource ends wherever its stream has an empty text. It calls cancel after the last one.
type restartingSource struct {
	*dsmrtest.Stream
	cancel context.CancelFunc
}

func (s restartingSource) Read(buffer []byte) (int, error) {
	size, err := s.Stream.Read(buffer)
	if err != nil {
		synctest.Wait()
		s.cancel()
	} else if size == 0 {
		err = io.EOF
	}
	return size, err
}

func TestInputThatEndsIsReportedAndReadAgain(t *testing.T) {
	for p1Path, expected := range map[string]string{
		"": "0:1800 2:1800", StandardInputPath: "0:1800 1:1800 2:1800 3:1800",
	} {
		synctest.Test(t, func(t *testing.T) {
			stream, client, endCount := &dsmrtest.Stream{}, &fakeRecorder{}, 0
			addText := func(elapsed time.Duration, texts ...string) {
				for _, text := range texts {
					stream.Add(makeClocks(elapsed), text)
				}
			}
			if p1Path == "" {
				addText(timing.Interval, "2021-01-18T10:00:00Z,1800,900,0\n")
				addText(2*timing.Interval, "2021-01-18T10:15:00Z,18", "", "")
				addText(3*timing.Interval, "2021-01-18T10:30:00Z,1800,900,0\n")
			} else {
				for index, event := range makeP1Events(10 * time.Second) {
					if index == 100 {
						addText(event.elapsed, "", "")
					}
					addText(event.elapsed, dsmrtest.Encode(42, event.Telegram))
				}
			}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			input := &followedInput{ctx: ctx, input: restartingSource{stream, cancel}, handleEnd: func() { endCount++ }}
			refusals, err := feedInput(t, Process{P1Path: p1Path, Input: input, ReadClocks: stream.ReadClocks}, client)
			if client.formatReadings() != expected || endCount != 2 {
				t.Errorf("readings are %q after %d ends, with refusals %v and error %v, expected %q after 2",
					client.formatReadings(), endCount, refusals, err, expected)
			}
		})
	}
}
