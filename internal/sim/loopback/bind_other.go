//go:build !linux

package loopback

// bindPort does nothing, because a bound port would exclude the node's listener too.
// The default ephemeral range of macOS starts at 49152.
func (r *PortReservation) bindPort(uint16) error { return nil }
