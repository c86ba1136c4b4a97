package fog

import (
	"context"
	"net"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

// maxUpkeepDelay is the highest result of drawDelay with the default timing.
const maxUpkeepDelay = upkeepDelayFactor * time.Second * 3 / 2

// centerLinks maps the address of each center node to its *centerLink.
type centerLinks struct{ sync.Map }

type centerLink struct {
	mutex     sync.Mutex
	isStopped bool
	sockets   []net.Conn
	dialCount int
}

func (l *centerLinks) getLink(address string) *centerLink {
	link, _ := l.LoadOrStore(address, &centerLink{})
	return link.(*centerLink)
}

// setStopped closes the connections, and with isStopped refuses new ones.
func (l *centerLink) setStopped(isStopped bool) {
	defer synctest.Wait()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, socket := range l.sockets {
		_ = socket.Close()
	}
	l.isStopped, l.sockets = isStopped, nil
}

func (l *centerLink) takeDialCount() (count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count, l.dialCount = l.dialCount, 0
	return count
}

func (f *poolFixture) dialCenter(ctx context.Context, address string) (net.Conn, error) {
	socket, err := f.network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	link := f.links.getLink(address)
	link.mutex.Lock()
	defer link.mutex.Unlock()
	if link.dialCount++; link.isStopped {
		_ = socket.Close()
		return nil, syscall.ECONNREFUSED
	}
	link.sockets = append(link.sockets, socket)
	return socket, nil
}

func TestFailoverNeedsNoHandshakeEvenAfterTheSuccessorHasRestarted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := &scriptedCenter{}, &scriptedCenter{}
		pool := startCenterPool(t, first, second, &scriptedCenter{})
		successor := pool.links.getLink("center-1:1")
		for _, isStopped := range []bool{false, true, false} {
			successor.setStopped(isStopped)
			pool.measureExchange(t, first)
			time.Sleep(2 * maxUpkeepDelay)
		}
		successor.takeDialCount()
		pool.links.getLink("center-0:1").setStopped(true)
		pool.measureExchange(t, second)
		time.Sleep(time.Second)
		if count := successor.takeDialCount() + pool.links.getLink("center-2:1").takeDialCount(); count > 0 {
			t.Errorf("the running nodes had %d new connections within 1 s of the failover, expected none", count)
		}
	})
}

func TestPoolRedialsAStoppedNodeRarelyAndReturnsSoonAfterItsRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const downtime, maxDialCount = 20 * time.Second, 10
		first, second := &scriptedCenter{}, &scriptedCenter{}
		pool := startCenterPool(t, first, second)
		link := pool.links.getLink("center-0:1")
		link.setStopped(true)
		pool.measureExchange(t, second)
		time.Sleep(downtime)
		if count := link.takeDialCount(); count > maxDialCount {
			t.Errorf("the stopped node was dialed %d times in %s, expected at most %d", count, downtime, maxDialCount)
		}
		link.setStopped(false)
		time.Sleep(2*maxUpkeepDelay + time.Second)
		pool.measureExchange(t, first)
	})
}

func TestFailedExchangeEndsTheDelayOfRedials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := &scriptedCenter{}, &scriptedCenter{}
		pool := startCenterPool(t, first, second)
		pool.measureExchange(t, first)
		pool.links.getLink("center-0:1").setStopped(true)
		pool.measureExchange(t, second)
		time.Sleep(time.Second)
		pool.links.getLink("center-0:1").setStopped(false)
		pool.links.getLink("center-1:1").setStopped(true)
		if response := pool.Exchange(t.Context(), &rpc.ExchangeRequest{}); response != nil {
			t.Fatalf("response is %v, expected none before the redial", response)
		}
		synctest.Wait()
		pool.measureExchange(t, first)
	})
}
