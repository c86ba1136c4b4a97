package scheduler

// maxQueueLength bounds the memory that replayed datagrams can claim. A meter whose
// reply does not fit asks again.
const maxQueueLength = 1 << 15

// Queue holds replies that wait for the window, in order of arrival. The zero Queue is empty.
type Queue[Key comparable] struct {
	keys  []Key
	sends map[Key]func()
}

// Add appends send. If key is already waiting, send replaces it at its position.
func (q *Queue[Key]) Add(key Key, send func()) {
	if q.sends == nil {
		q.sends = map[Key]func(){}
	}
	if _, isWaiting := q.sends[key]; !isWaiting {
		if len(q.keys) == maxQueueLength {
			return
		}
		q.keys = append(q.keys, key)
	}
	q.sends[key] = send
}

// IsEmpty reports whether no reply is waiting.
func (q *Queue[Key]) IsEmpty() bool { return len(q.keys) == 0 }

// SendNext removes and calls the oldest function, and reports whether there was one.
func (q *Queue[Key]) SendNext() bool {
	if q.IsEmpty() {
		return false
	}
	send := q.sends[q.keys[0]]
	delete(q.sends, q.keys[0])
	q.keys = q.keys[1:]
	send()
	return true
}
