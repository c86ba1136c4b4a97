package meter

// Encrypting and storing a week's readings takes many seconds, in which the meter would neither send nor answer.
// It therefore pauses between batches. See journal/bugs/meter/backlog-encryption-blocks-meter.md.

import "time"

// encryptionBatchSize is the number of waiting readings between two pauses of a tick divided by pausesPerTick.
const encryptionBatchSize, pausesPerTick = 16, 64

// encryptionBatch counts the waiting readings that were encrypted at one monotonic time.
type encryptionBatch struct {
	startedAt time.Duration
	count     int
	// resumeAt is 0 until a call after a full batch has shown when that ended.
	resumeAt time.Duration
}

// admitEncryption reports whether a waiting reading may be encrypted now, and then counts it.
func (m *Meter) admitEncryption(now Time) bool {
	b := &m.encryptionBatch
	if b.count == encryptionBatchSize {
		if b.resumeAt == 0 && now.Monotonic > b.startedAt {
			b.resumeAt = now.Monotonic + m.getTiming().Tick()/pausesPerTick
		}
		if !m.expireOrArmTimer(now, max(b.resumeAt, b.startedAt+1)) {
			return false
		}
	}
	if now.Monotonic != b.startedAt {
		*b = encryptionBatch{startedAt: now.Monotonic}
	}
	b.count++
	return true
}
