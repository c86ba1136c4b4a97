package linkmode

import (
	"time"

	"fogsum.example/fogsum/internal/fog/wakeup"
)

// Relayed is the Mode of a mesh that has a Head. It is Direct but for the methods below.
type Relayed struct{ Direct }

// GetSendDelay implements Mode. No meter is deferred, because handoffs do not pass the border router.
func (r Relayed) GetSendDelay(load Load, sender Sender) time.Duration {
	return r.getSpreadDelay(load, sender.Rank)
}

// GetDeferral implements Mode.
func (Relayed) GetDeferral(Load, Sender) time.Duration { return 0 }

// GetShareRate implements Mode. The bundles of this interval do not show how many single exchanges the link carries.
func (Relayed) GetShareRate(load Load) float64 { return max(load.Rate, load.PreviousRate) }

// GetAnnouncementEnd implements Mode. A report reaches a head from any address.
func (Relayed) GetAnnouncementEnd(Total) time.Duration { return wakeup.MinTime }

// GetMonitoredPeriod implements Mode. Nothing arrives during the burst until the leader requests it.
func (Relayed) GetMonitoredPeriod(Activity) (activeAt, endAt time.Duration, isMonitored bool) {
	return 0, 0, false
}
