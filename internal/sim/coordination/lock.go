package coordination

import "context"

func (c *Coordinator) acquireLock(ctx context.Context, host string) error {
	for {
		c.mutex.Lock()
		if c.lockHolder == "" {
			c.lockHolder, c.unlocked = host, make(chan struct{})
		}
		holder, unlocked := c.lockHolder, c.unlocked
		c.mutex.Unlock()
		if holder == host {
			return nil
		}
		select {
		case <-unlocked:
		case <-c.aborted.Done():
			return context.Cause(c.aborted)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (c *Coordinator) releaseLock(host string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lockHolder == host {
		c.lockHolder = ""
		close(c.unlocked)
	}
}
