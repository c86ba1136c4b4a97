package consensus

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/pki/pkitest"
	"fogsum.example/fogsum/internal/platform/transport"
)

const testTimeout = 30 * time.Second

// keyValueMachine applies commands of the form "key=value", and returns their index.
type keyValueMachine struct{ reloadCount atomic.Int32 }

func (*keyValueMachine) Apply(tx Transaction, index uint64, command []byte) (any, error) {
	key, value, _ := bytes.Cut(command, []byte("="))
	return index, tx.Set(key, value)
}

func (*keyValueMachine) PrepareCommit(uint64) func() { return func() {} }

func (m *keyValueMachine) Reload(Reader) error {
	m.reloadCount.Add(1)
	return nil
}

// testCluster runs nodes on loopback sockets with mutual TLS.
type testCluster struct {
	t     testing.TB
	ca    *pki.CA
	peers map[uint32]string
	nodes []*testNode
}

type testNode struct {
	// Node is nil while the node is stopped.
	*Node
	config  Config
	machine *keyValueMachine
	// isUpgraded makes the node start with an upgradedMachine.
	isUpgraded bool
	// listener keeps its port between restarts.
	listener *reusableListener
	cancel   context.CancelFunc
	result   chan error
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

// newCluster returns nodeCount stopped nodes with empty, crashable disks.
func newCluster(t testing.TB, nodeCount int) *testCluster {
	c := &testCluster{t: t, ca: pkitest.NewCA(t), peers: map[uint32]string{}}
	for range nodeCount {
		c.addNode()
	}
	for _, n := range c.nodes {
		n.config.Peers = maps.Clone(c.peers)
	}
	return c
}

// newDiskCluster returns stopped nodes with real disks and the default log size.
func newDiskCluster(t testing.TB, nodeCount int) *testCluster {
	directory := t.TempDir() // Removed after the nodes have stopped.
	c := newCluster(t, nodeCount)
	for _, n := range c.nodes {
		n.config.Host.FS = vfs.Default
		n.config.Directory, n.config.RetainedLogBytes = fmt.Sprint(directory, "/", n.config.Node), 0
	}
	return c
}

func startCluster(t testing.TB, nodeCount int) *testCluster {
	c := newCluster(t, nodeCount)
	c.bootstrapAndStart()
	return c
}

func (c *testCluster) bootstrapAndStart() {
	for _, n := range c.nodes {
		requireNoError(c.t, Bootstrap(n.config))
	}
	c.startNodes(c.nodes...)
	c.waitForLeader()
}

func (c *testCluster) addNode() *testNode {
	node := uint32(len(c.nodes))
	n := &testNode{listener: newReusableListener(c.t)}
	c.peers[node] = n.listener.Addr().String()
	n.config = Config{
		Node: node, Directory: "data", Peers: maps.Clone(c.peers), Host: host.System(), RetainedLogBytes: 16 << 10,
		TLS: pkitest.IssueFiles(c.t, c.ca, pki.Identity{Role: pki.RoleCenter, Node: node}),
	}
	if testing.Verbose() {
		n.config.Logger = slog.New(slog.NewTextHandler(os.Stderr, nil)).With("test", c.t.Name(), "node", node)
	}
	n.config.Host.FS = vfs.NewCrashableMem()
	c.nodes = append(c.nodes, n)
	c.t.Cleanup(func() { c.stopNodes(n) })
	return n
}

func (c *testCluster) startNodes(nodes ...*testNode) {
	c.t.Helper()
	for _, n := range nodes {
		requireNoError(c.t, n.start())
	}
}

func (n *testNode) start() error {
	server, err := transport.NewServer(n.config.TLS)
	if err != nil {
		return err
	}
	n.machine = &keyValueMachine{}
	var machine StateMachine = n.machine
	if n.isUpgraded {
		machine = upgradedMachine{n.machine}
	}
	node, err := Open(n.config, machine)
	if err != nil {
		return err
	}
	node.Register(server)
	ctx, cancel := context.WithCancel(context.Background())
	session, result := n.listener.openSession(), make(chan error, 1)
	n.Node, n.cancel, n.result = node, cancel, result
	go func() { _ = server.Serve(session) }()
	go func() {
		err := node.Run(ctx)
		server.Stop()
		result <- err
	}()
	return nil
}

// waitForExit returns the result of Run.
func (c *testCluster) waitForExit(n *testNode) error {
	c.t.Helper()
	waitUntil(c.t, "Run returns", func() bool { return len(n.result) > 0 })
	n.Node = nil
	return <-n.result
}

func (c *testCluster) stopNodes(nodes ...*testNode) {
	c.t.Helper()
	for _, n := range nodes {
		if n.Node != nil {
			n.cancel()
			requireNoError(c.t, c.waitForExit(n))
		}
	}
}

// copyDisk returns what a power loss would leave of the node's disk.
func (n *testNode) copyDisk() *vfs.MemFS {
	return n.config.Host.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
}

// crashNodes stops nodes and discards their unsynced writes.
func (c *testCluster) crashNodes(nodes ...*testNode) {
	for _, n := range nodes {
		n.cancel()
		<-n.stopped
		n.config.Host.FS = n.copyDisk()
	}
	c.stopNodes(nodes...)
}

// waitForLeader waits until all running nodes have caught up with one leader.
func (c *testCluster) waitForLeader() (leader *testNode, followers []*testNode) {
	c.t.Helper()
	waitUntil(c.t, "all running nodes follow one leader", func() bool {
		leader, followers = nil, nil
		terms := map[uint64]bool{}
		for _, n := range c.nodes {
			if n.Node == nil {
				continue
			}
			status := n.Status()
			terms[status.Term] = true
			switch {
			case !status.HasLeader || !status.CaughtUp || status.Gated:
				return false
			case status.IsLeader:
				leader = n
			default:
				followers = append(followers, n)
			}
		}
		return leader != nil && len(terms) == 1
	})
	return leader, followers
}

// retryWhileUnavailable repeats request until it succeeds.
func (c *testCluster) retryWhileUnavailable(request func(context.Context) error) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	waitUntil(c.t, "the request succeeds", func() bool {
		err := request(ctx)
		if !IsUnavailable(err) {
			requireNoError(c.t, err)
		}
		return err == nil
	})
}

func makeCommand(i int) []byte { return fmt.Appendf(nil, "key%06d=%0500d", i, i) }

// writeKeys commits the keys numbered [first, limit) through n.
func (c *testCluster) writeKeys(n *testNode, first, limit int) {
	c.t.Helper()
	for i := first; i < limit; i++ {
		c.retryWhileUnavailable(func(ctx context.Context) error {
			_, err := n.Propose(ctx, makeCommand(i))
			return err
		})
	}
}

// requireKeys checks that every running node has exactly the keys [0, expectedCount).
func (c *testCluster) requireKeys(expectedCount int) {
	c.t.Helper()
	for _, n := range c.nodes {
		if n.Node != nil {
			c.retryWhileUnavailable(n.ReadBarrier)
			if count := countKeys(c.t, n.Reader()); count != expectedCount {
				c.t.Fatalf("node %d has %d keys, expected %d", n.config.Node, count, expectedCount)
			}
		}
	}
}

// countKeys also checks that the keys are consecutive and have their values.
func countKeys(t testing.TB, r Reader) (count int) {
	t.Helper()
	requireNoError(t, r.Scan([]byte("key"), []byte("kez"), func(key, value []byte) bool {
		if actual := fmt.Appendf(nil, "%s=%s", key, value); !bytes.Equal(actual, makeCommand(count)) {
			t.Errorf("record %d is %.40s, expected %.40s", count, actual, makeCommand(count))
			return false
		}
		count++
		return true
	}))
	return count
}

// reusableListener passes connections to its current session, and closes those
// that arrive while there is none.
type reusableListener struct {
	net.Listener
	session atomic.Pointer[listenerSession]
}

type listenerSession struct {
	net.Listener
	connections chan net.Conn
	closed      <-chan struct{}
	cancel      context.CancelFunc
}

func newReusableListener(t testing.TB) *reusableListener {
	socket, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	l := &reusableListener{Listener: socket}
	l.openSession().cancel()
	go func() {
		for {
			connection, err := socket.Accept()
			if err != nil {
				return
			}
			session := l.session.Load()
			select {
			case session.connections <- connection:
			case <-session.closed:
				_ = connection.Close()
			}
		}
	}()
	return l
}

func (l *reusableListener) openSession() *listenerSession {
	ctx, cancel := context.WithCancel(context.Background())
	session := &listenerSession{l.Listener, make(chan net.Conn), ctx.Done(), cancel}
	l.session.Store(session)
	return session
}

func (s *listenerSession) Accept() (net.Conn, error) {
	select {
	case connection := <-s.connections:
		return connection, nil
	case <-s.closed:
		return nil, net.ErrClosed
	}
}

func (s *listenerSession) Close() error {
	s.cancel()
	return nil
}
