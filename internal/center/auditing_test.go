package center

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/emptypb"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/restore"
	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/pki/pkitest"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// listMethods returns the full name of each RPC that a center node serves.
func listMethods(isSelected func(service string) bool) (names []string) {
	for file := range protoregistry.GlobalFiles.RangeFiles {
		for index := range file.Services().Len() {
			service := file.Services().Get(index)
			if name := string(service.FullName()); file.Package() != protoreflect.FullName("fogsum.v1") ||
				name == rpcgrpc.Fog_ServiceDesc.ServiceName || !isSelected(name) {
				continue
			}
			for position := range service.Methods().Len() {
				names = append(names, fmt.Sprintf("/%s/%s", service.FullName(), service.Methods().Get(position).Name()))
			}
		}
	}
	return slices.Sorted(slices.Values(names))
}

func TestEveryOperatorMethodHasAnAuditClass(t *testing.T) {
	served := listMethods(func(service string) bool { return !slices.Contains(nodeServices, service) })
	if diff := cmp.Diff(served, slices.Sorted(maps.Keys(auditedMethods))); diff != "" {
		t.Errorf("auditedMethods needs a row for each RPC; choose auditRead if it names dark meters "+
			"(-served +classified):\n%s", diff)
	}
}

// listAudit returns "actor action values" for each record.
func (c *cluster) listAudit(node int) (lines []string) {
	for request := (&rpc.ListAuditRequest{After: &rpc.AuditPosition{}}); request.After != nil; {
		page := schemetest.Must(retryUnavailable(c.tb, func() (*rpc.ListAuditResponse, error) {
			return c.admins[node].ListAudit(c.tb.Context(), request)
		}))
		for _, record := range page.Records {
			lines = append(lines, strings.Join(append([]string{record.Actor, record.Action}, record.Values...), " "))
		}
		request.After = page.Next
	}
	return lines
}

func TestAuditLogHasEachChangeBackupAndReadOnce(t *testing.T) {
	t.Parallel()
	c := newPublishingCluster(t)
	ctx, earlier := t.Context(), c.listAudit(0)
	if !strings.Contains(strings.Join(earlier, "\n"), "rosters={neighborhood=n0 epoch=1") {
		t.Errorf("the log is %q, expected the first roster", earlier)
	}
	connection := c.dialNode(0, pki.Identity{Role: pki.RoleOperator, Node: 7})
	other := rpcgrpc.NewAdminClient(connection)
	schemetest.Must(rpcgrpc.ApplyParts(rpcgrpc.SkipArchive(ctx), other, &rpc.ApplyRequest{
		SiteChanges:  []*rpc.SiteChange{{Name: "renamed"}},
		AuditRecords: []*rpc.AuditRecord{{Actor: "forged"}},
	}))
	if _, err := rpcgrpc.ApplyParts(ctx, other, &rpc.ApplyRequest{DismissedHolds: []uint32{9}}); err == nil {
		t.Error("the change of an unknown neighborhood was accepted")
	}
	if _, err := other.AddCenterNode(ctx, &rpc.AddCenterNodeRequest{Node: 5, RpcAddress: "x"}); err == nil {
		t.Error("a center node without a port was accepted")
	}
	schemetest.Must(0, rpcgrpc.DownloadBackup(ctx, other, io.Discard))
	files := pkitest.IssueFiles(t, c.ca, pki.Identity{Role: pki.RoleOperator})
	for node := range 2 * clusterSize {
		connection := schemetest.Must(transport.Dial(host.System(), files, c.configs[node%clusterSize].RPCListen,
			pki.Identity{Role: pki.RoleCenter, Node: pki.AnyNode}))
		defer connection.Close()
		admin, apiClient := rpcgrpc.NewAdminClient(connection), c.newAPIClient(node%clusterSize)
		schemetest.Must(admin.Explain(ctx, &rpc.ExplainRequest{NeighborhoodId: "n0", Interval: 100}))
		schemetest.Must(admin.GetStatus(ctx, &rpc.GetStatusRequest{}))
		schemetest.Must(admin.ListTokens(ctx, &rpc.ListTokensRequest{}))
		schemetest.Must(apiClient.FindMeter(ctx, centertest.NewSpec(0, 10).Members[0].ID))
		for _, isIncluded := range []bool{false, true} {
			for _, err := range apiClient.FollowFeed(ctx, client.FeedOptions{Included: isIncluded}) {
				schemetest.Must(0, err)
				break
			}
		}
	}
	expected := append(earlier,
		"operator-7 change site_changes={neighborhood=n0 name=renamed} without_archive=true",
		"operator-7 add_center_node node=5 rpc_address=x", "operator-7 add_center_node node=5 rpc_address=x refused=",
		"operator-7 backup", "operator-0 explain neighborhood_id=n0 interval=1970-01-02T01:00:00Z",
		"token:test /v1/meter id=", "token:test /v1/feed included=true")
	hasPrefix := cmp.Comparer(func(a, b string) bool { return strings.HasPrefix(a, b) || strings.HasPrefix(b, a) })
	for node := range clusterSize {
		if diff := cmp.Diff(expected, c.listAudit(node), hasPrefix); diff != "" {
			t.Errorf("the log of node %d (-expected +actual):\n%s", node, diff)
		}
	}

	// The interceptors skip these services, so none may serve an operator.
	for _, method := range listMethods(func(service string) bool { return slices.Contains(nodeServices, service) }) {
		if err := connection.Invoke(ctx, method, &emptypb.Empty{}, &emptypb.Empty{}); status.Code(err) !=
			codes.PermissionDenied {
			t.Errorf("%s returned %v to an operator, expected PermissionDenied", method, err)
		}
	}
}

func TestReadThatCannotBeRecordedNamesNoMeter(t *testing.T) {
	t.Parallel()
	c := newPublishingCluster(t)
	c.publishIntervals(101, 106)
	ctx, request := t.Context(), &rpc.GetStatusRequest{FindingLimit: 10}
	darkID := centertest.NewSpec(0, 10).Members[0].ID
	response := schemetest.Must(c.admins[0].GetStatus(ctx, request))
	if lines := c.listAudit(0); !strings.Contains(response.String(), darkID) ||
		lines[len(lines)-1] != "operator-0 status" {
		t.Fatalf("the status is %v and the log %q, expected the meter %s and a record", response, lines, darkID)
	}

	c.stops[1]()
	c.stops[2]()
	connection := c.dialNode(0, pki.Identity{Role: pki.RoleOperator, Node: 7})
	other := rpcgrpc.NewAdminClient(connection)
	response = schemetest.Must(other.GetStatus(ctx, request))
	if strings.Contains(response.String(), darkID) || !response.OmitsMeterIds || response.SilentMeterCount != 1 {
		t.Errorf("without a quorum the status is %v, expected the count of meters without their IDs", response)
	}
	if response = schemetest.Must(c.admins[0].GetStatus(ctx, request)); !strings.Contains(response.String(), darkID) {
		t.Errorf("the status is %v, expected the meter, because this hour has a record of that read", response)
	}
	if err := segment.NewRemoteSource(ctx, connection)(segment.Digest{}, io.Discard); status.Code(err) !=
		codes.Unavailable {
		t.Errorf("a segment's download returned %v, expected Unavailable", err)
	}
}

// Each client call names something new, so each success must have its own record.
func TestEverySuccessHasARecordWhileNodesFail(t *testing.T) {
	t.Parallel()
	c := newPublishingCluster(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var clients sync.WaitGroup
	var confirmed [2 * clusterSize][]string
	var readCount atomic.Int64
	for node := range clusterSize {
		apiClient := c.newAPIClient(node)
		clients.Go(func() {
			for count := 0; ctx.Err() == nil; count++ {
				id := fmt.Sprintf("m-%d-%d", node, count)
				_, err := apiClient.FindMeter(ctx, id)
				if refusal, _ := errors.AsType[*client.Error](err); refusal != nil && refusal.Code == "not_found" {
					confirmed[node] = append(confirmed[node], "token:test /v1/meter id="+id)
					readCount.Add(1)
				}
				time.Sleep(5 * time.Millisecond)
			}
		})
		clients.Go(func() {
			for count := 0; ctx.Err() == nil; count++ {
				name := fmt.Sprintf("t-%d-%d", node, count)
				change := &rpc.ApplyRequest{RevokedTokenNames: []string{name}}
				if _, err := rpcgrpc.ApplyParts(ctx, c.admins[node], change); err == nil {
					confirmed[clusterSize+node] = append(confirmed[clusterSize+node],
						"operator-0 change revoked_token_names="+name)
				}
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	for round := range 2 * clusterSize {
		node, minReadCount := round%clusterSize, readCount.Load()+20
		if c.stops[node](); round >= clusterSize {
			c.eraseDisks(node)
		}
		c.waitForStatus((node+1)%clusterSize,
			func(*rpc.GetStatusResponse) bool { return readCount.Load() >= minReadCount })
		c.startNodes(node)
		c.waitForStatus(node, (*rpc.GetStatusResponse).GetReady)
		c.publishAtCutoff(101 + uint32(round))
	}
	cancel()
	clients.Wait()
	lines := slices.Sorted(slices.Values(c.listAudit(0)))
	for _, expected := range slices.Concat(confirmed[:]...) {
		if _, isRecorded := slices.BinarySearch(lines, expected); !isRecorded {
			t.Errorf("the log lacks %q", expected)
		}
	}
	if changeCount := len(slices.Concat(confirmed[clusterSize:]...)); changeCount < 10 {
		t.Errorf("%d changes were confirmed, expected at least 10", changeCount)
	}
}

// applyLargeChange adds records of over a MiB, in a change whose upload has several parts.
func (c *cluster) applyLargeChange(name string) {
	c.applyChange(&rpc.ApplyRequest{RevokedTokenNames: slices.Repeat([]string{strings.Repeat(name, 60)}, 15_000)})
}

func TestAuditLogSurvivesEveryKindOfRestore(t *testing.T) {
	c, _ := newSealedCluster(t)
	directory, file := t.TempDir(), filepath.Join(t.TempDir(), "center.backup")
	stopArchive := c.startArchive(directory)
	c.waitForArchive()
	c.applyLargeChange("a")
	c.waitForSegments(3, 0, 1, 2)
	schemetest.Must(c.writeBackup(file))
	untilIndex := c.waitForStatus(0, (*rpc.GetStatusResponse).GetReady).AppliedIndex
	c.applyLargeChange("b")
	c.waitForSegments(4, 0, 1, 2)
	sealed := c.listAudit(0)
	c.applyChange(newTokenChange("undone"))
	expected := c.listAudit(0)
	c.waitForArchive()
	stopArchive()

	stopped := c.newHost().Now().Add(-time.Second)
	for _, r := range []struct {
		source   string
		options  restore.Options
		expected []string
	}{
		{directory, restore.Options{}, expected},
		{directory, restore.Options{UntilIndex: untilIndex}, expected},
		{file, restore.Options{Stopped: stopped, SegmentParents: []string{directory}}, sealed},
	} {
		c.destroyCenter()
		r.options.User = "root@host"
		schemetest.Must(restore.Run(c.configs[0], c.newHost(), r.source, r.options))
		c.startNodes(0, 1, 2)
		actual := c.listAudit(1)
		if last := len(actual) - 1; !slices.Equal(actual[:last], r.expected) ||
			!strings.HasPrefix(actual[last], "local:root@host restore ") {
			t.Fatalf("a restore with %+v has %d records, expected %d and its own", r.options, len(actual),
				len(r.expected))
		}
	}

	// The imported records are sealed again, and the file that they came from is then redundant.
	c.waitForSegments(4, 0, 1, 2)
	c.stops[1]()
	for _, path := range listSegmentFiles(directory) {
		target := filepath.Join(c.configs[1].DataDirectory, segment.DirectoryName, filepath.Base(path))
		schemetest.Must(0, os.WriteFile(target, schemetest.Must(os.ReadFile(path)), 0o600))
	}
	c.startNodes(1)
	c.waitForStatus(1, func(*rpc.GetStatusResponse) bool {
		return len(listSegmentFiles(c.configs[1].DataDirectory)) == 4
	})
	if actual := c.listAudit(1); !slices.Equal(actual[:len(actual)-1], sealed) {
		t.Errorf("after sealing, the log has %d records, expected %d and the restore's", len(actual), len(sealed))
	}
}
