package meter

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestDatagramsWaitForTheReadingsOfAPause(t *testing.T) {
	const readingPeriod = resumeQuietTime / 2
	for _, test := range []struct {
		pause        time.Duration
		readingCount int
		expected     time.Duration
	}{
		{minPause / 2, 3, 0}, {time.Hour, 0, resumeQuietTime}, {time.Hour, 3, 3*readingPeriod + resumeQuietTime},
		{time.Hour, 1000, maxResumeDelay - readingPeriod + resumeQuietTime},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := &Client{resume: resumeDelay{wakeAt: time.Now()}}
			time.Sleep(test.pause)
			resumedAt := time.Now()
			for index := range test.readingCount {
				timer := time.AfterFunc(time.Duration(index+1)*readingPeriod, func() {
					c.mutex.Lock()
					defer c.mutex.Unlock()
					c.resume.wakeAt = time.Now()
					c.resume.observeReading(time.Now())
				})
				defer timer.Stop()
			}
			if c.waitForBacklog(); time.Since(resumedAt) != test.expected {
				t.Errorf("%+v: the delay is %s", test, time.Since(resumedAt))
			}
		})
	}
}
