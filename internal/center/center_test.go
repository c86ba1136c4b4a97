package center

import (
	"bytes"
	"context"
	"io"
	"math"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// newPublishingCluster returns a running center that has published interval 100 of
// neighborhood n0, with 9 of its 10 meters.
func newPublishingCluster(t *testing.T) *cluster {
	c := newCluster(t)
	c.bootstrap()
	c.applyChange(
		&rpc.ApplyRequest{Rosters: [][]byte{c.SignRoster(centertest.NewSpec(0, 10))}},
		&rpc.ApplyRequest{
			FogNodes:      centertest.NewFogNodes(4),
			Neighborhoods: []*rpc.Neighborhood{centertest.NewNeighborhood(0, 0, 1, 2)},
		},
	)
	c.RegisterNodes(0, 1, 2, 3)
	c.LeadMesh(0, 0, 1, 2)
	c.publishAtCutoff(100)
	return c
}

func (c *cluster) publishAtCutoff(interval uint32) {
	c.setClock(interval, c.Deployment.Timing.Cutoff)
	c.PublishInterval(0, 0, interval, schemetest.NewSlotRange(1, 10))
}

func (c *cluster) newQuery(end uint32) client.Query {
	return client.Query{
		From: c.Deployment.Timing.StartTime(100), To: c.Deployment.Timing.StartTime(end), Included: true,
	}
}

// listTotals returns the totals from interval 100 up to end, as node serves them.
func (c *cluster) listTotals(node int, end uint32) (totals []client.Total) {
	schemetest.Must(retryUnavailable(c.tb, func() (*rpc.ListTokensResponse, error) {
		return c.admins[node].ListTokens(c.tb.Context(), &rpc.ListTokensRequest{})
	}))
	for total, err := range c.newAPIClient(node).ListTotals(c.tb.Context(), c.newQuery(end)) {
		totals = append(totals, schemetest.Must(total, err))
	}
	return totals
}

func (c *cluster) fetchMetrics(node int) string {
	response := schemetest.Must(http.Get("http://" + c.configs[node].MetricsListen + "/metrics"))
	defer response.Body.Close()
	return string(schemetest.Must(io.ReadAll(response.Body)))
}

func (c *cluster) eraseDisks(nodes ...int) {
	for _, node := range nodes {
		schemetest.Must(node, os.RemoveAll(c.configs[node].DataDirectory))
	}
}

func TestEveryNodeServesTheSignedTotal(t *testing.T) {
	c := newPublishingCluster(t)
	expected := c.listTotals(0, 102)
	if len(expected) != 2 || *expected[0].TotalWh != 54 || len(expected[0].Included) != 9 ||
		expected[1].Reason != "open" {
		t.Fatalf("totals are %+v, expected 54 Wh of 9 meters and an open interval", expected)
	}
	if err := client.VerifyTotal(c.Deployment, &expected[0]); err != nil {
		t.Error(err)
	}

	c.stops[1]()
	c.eraseDisks(1)
	c.startNodes(1)
	for node := range clusterSize {
		if diff := cmp.Diff(expected, c.listTotals(node, 102)); diff != "" {
			t.Errorf("node %d (-expected +actual):\n%s", node, diff)
		}
		c.waitForStatus(node, func(s *rpc.GetStatusResponse) bool {
			return s.Ready && s.CompleteGroupCount == 1 && s.UnpreparedEpochCount == 0 &&
				len(s.CenterNodes) == clusterSize
		})
	}

	page := c.fetchMetrics(0)
	for _, line := range []string{
		`outcomes_total{status="published"} 1`, `findings{kind="near_dropout_limit"} 1`, `findings{kind="overdue"} 0`,
		`operations_total{code="ok",operation="`,
	} {
		if !strings.Contains(page, metricPrefix+line) {
			t.Errorf("metrics lack %s", line)
		}
	}
}

func TestNodeWithoutQuorumIsUnavailable(t *testing.T) {
	c := newPublishingCluster(t)
	leader := int(*c.waitForStatus(0, (*rpc.GetStatusResponse).GetReady).Leader)
	c.stops[leader]()
	c.publishAtCutoff(101)

	c.stops[(leader+1)%clusterSize]()
	survivor := (leader + 2) % clusterSize
	c.waitForStatus(survivor, func(s *rpc.GetStatusResponse) bool { return !s.Ready && s.Leader == nil })
	fog := rpcgrpc.NewCenterClient(c.dialNode(uint32(survivor), pki.Identity{Role: pki.RoleFog}))
	_, err := fog.Exchange(t.Context(), &rpc.ExchangeRequest{Incarnation: c.Incarnations[0]})
	if status.Code(err) != codes.Unavailable {
		t.Errorf("poll returned %v, expected Unavailable", err)
	}
}

func TestEveryMethodRequiresItsRole(t *testing.T) {
	c := newPublishingCluster(t)
	for _, role := range []pki.Role{pki.RoleFog, pki.RoleCenter, pki.RoleOperator} {
		connection := c.dialNode(0, pki.Identity{Role: role, Node: 1})
		for requiredRole, service := range map[pki.Role]grpc.ServiceDesc{
			pki.RoleFog: rpcgrpc.Center_ServiceDesc, pki.RoleOperator: rpcgrpc.Admin_ServiceDesc,
			pki.RoleCenter: rpcgrpc.Clock_ServiceDesc,
		} {
			if role == requiredRole {
				continue
			}
			var methods []string
			for _, method := range service.Methods {
				methods = append(methods, method.MethodName)
			}
			for _, stream := range service.Streams {
				methods = append(methods, stream.StreamName)
			}
			for _, method := range methods {
				// An empty message is a valid encoding of every request.
				err := connection.Invoke(t.Context(), "/"+service.ServiceName+"/"+method, &rpc.GetState{},
					&rpc.GetState{})
				if status.Code(err) != codes.PermissionDenied {
					t.Errorf("%s with role %s returned %v, expected PermissionDenied", method, role, err)
				}
			}
		}
	}
	if result := c.RunOperation(3, 0, &rpc.GetConfig{}); result.Code != rpc.Code_CODE_NOT_ASSIGNED {
		t.Errorf("the certificate of fog node 3 got %s in another node's group", result.Code)
	}
	_, err := rpcgrpc.ApplyParts(t.Context(), c.admins[0], &rpc.ApplyRequest{
		Tokens: []*rpc.Token{{Name: "t", Hash: make([]byte, 32), Scopes: []string{"root"}}},
	})
	if status.Code(err) != codes.InvalidArgument {
		t.Errorf("a token with an unknown scope returned %v, expected InvalidArgument", err)
	}
}

func TestOverloadIsBoundedAndStillPublishes(t *testing.T) {
	c := newPublishingCluster(t)
	c.setClock(101, 0)
	freeze, publish := c.BuildInterval(0, 0, 101, schemetest.NewSlotRange(0, 10))
	centertest.RequireOK(c.RunOperation(0, 0, freeze))
	c.listTotals(0, 102)
	apiClient := c.newAPIClient(0)
	cursor := schemetest.Must(apiClient.GetInfo(t.Context())).FeedCursor

	releaseWorkers := c.occupyWorkers()
	fog := rpcgrpc.NewCenterClient(c.dialNode(0, pki.Identity{Role: pki.RoleFog}))
	errs := make(chan error, maxExchangesPerFogNode+1)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	for range cap(errs) {
		go func() {
			_, err := fog.Exchange(ctx, c.NewRequest(0, 0, publish))
			errs <- err
		}()
	}
	if err := <-errs; status.Code(err) != codes.Unavailable {
		t.Errorf("the request over the limit returned %v, expected Unavailable", err)
	}
	cancel()
	for range maxExchangesPerFogNode {
		if err := <-errs; status.Code(err) != codes.Canceled {
			t.Errorf("a request within the limit returned %v, expected Canceled", err)
		}
	}
	centertest.RequireOK(c.RunOperation(1, 0, &rpc.GetState{}))
	poll := &rpc.ExchangeRequest{Incarnation: c.Incarnations[1], CopyCursor: &rpc.CopyCursor{}}
	if response := schemetest.Must(c.Exchange(1, poll)); response.Assignment == nil {
		t.Errorf("a poll returned %v, expected an assignment", response)
	}
	releaseWorkers()

	ctx, cancel = context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var totals []client.Total
	for batch, err := range apiClient.FollowFeed(ctx, client.FeedOptions{Cursor: cursor}) {
		totals = schemetest.Must(batch, err).Totals
		break
	}
	if len(totals) != 1 || *totals[0].TotalWh != 55 {
		t.Errorf("the cancelled requests published %+v, expected 55 Wh once", totals)
	}
}

func TestBusyNodeAdmitsEveryRequestOfACorrectFogNode(t *testing.T) {
	// Four exchanges, one for configs, and a poll for each of them.
	const requestCount = 10
	c := newPublishingCluster(t)
	c.setClock(101, 0)
	freeze, publish := c.BuildInterval(0, 0, 101, schemetest.NewSlotRange(0, 10))
	centertest.RequireOK(c.RunOperation(0, 0, freeze))
	defer c.occupyWorkers()()
	fog, errs := rpcgrpc.NewCenterClient(c.dialNode(0, pki.Identity{Role: pki.RoleFog})), make(chan error, requestCount)
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(time.Second, cancel).Stop()
	for range requestCount {
		go func() {
			_, err := fog.Exchange(ctx, c.NewRequest(0, 0, publish))
			errs <- err
		}()
	}
	for range requestCount {
		if err := <-errs; status.Code(err) != codes.Canceled {
			t.Errorf("a request returned %v, expected it to wait until it was cancelled", err)
		}
	}
}

func TestOperatorReadsWhatItApplied(t *testing.T) {
	c := newPublishingCluster(t)
	c.waitForStatus(1, (*rpc.GetStatusResponse).GetReady)
	admin, ctx := c.admins[1], t.Context()
	rosters := schemetest.Must(schemetest.Must(admin.ListRosters(ctx, &rpc.ListRostersRequest{})).Recv()).Rosters
	if !cmp.Equal(rosters, [][]byte{c.SignRoster(centertest.NewSpec(0, 10))}) {
		t.Error("ListRosters does not return the applied roster")
	}
	if listed := schemetest.Must(admin.ListNeighborhoods(ctx,
		&rpc.ListNeighborhoodsRequest{})).Neighborhoods[0]; listed.EnrolledCount != 10 || listed.EarliestChange != 104 {
		t.Errorf("neighborhood is %v, expected 10 meters and earliest_change 104", listed)
	}
	if explained := schemetest.Must(admin.Explain(ctx,
		&rpc.ExplainRequest{NeighborhoodId: "n0", Interval: 100})); !slices.Equal(explained.MissingMeterIds,
		[]string{"n0-m0"}) {
		t.Errorf("explanation is %v, expected the missing meter n0-m0", explained)
	}
}

func TestRemovedCenterNodeRejoinsWithAnEmptyDisk(t *testing.T) {
	c := newPublishingCluster(t)
	schemetest.Must(retryUnavailable(t, func() (*rpc.RemoveCenterNodeResponse, error) {
		return c.admins[0].RemoveCenterNode(t.Context(), &rpc.RemoveCenterNodeRequest{Node: 2})
	}))
	c.stops[2]()
	c.eraseDisks(2)
	c.publishAtCutoff(101)
	schemetest.Must(retryUnavailable(t, func() (*rpc.AddCenterNodeResponse, error) {
		return c.admins[0].AddCenterNode(t.Context(),
			&rpc.AddCenterNodeRequest{Node: 2, RpcAddress: c.configs[2].RPCListen})
	}))
	c.startNodes(2)
	c.waitForStatus(2, func(s *rpc.GetStatusResponse) bool {
		return len(s.CenterNodes) == clusterSize && s.CenterNodes[2].Voter && s.PublishedCount == 2
	})
}

func TestRunningNodesExpireIntervals(t *testing.T) {
	c := newPublishingCluster(t)
	c.publishAtCutoff(775)
	c.setClock(775, 2*time.Minute)
	c.waitForStatus(0, func(s *rpc.GetStatusResponse) bool { return s.WithheldCount == 3 })
	if totals := c.listTotals(2, 105); totals[3].Reason != "expired" || totals[4].Status != client.StatusPending {
		t.Errorf("totals are %+v, expected interval 103 expired and 104 pending", totals)
	}
}

func TestRestoreYieldsNoDifferentTotal(t *testing.T) {
	c := newPublishingCluster(t)
	var backup bytes.Buffer
	schemetest.Must(0, rpcgrpc.DownloadBackup(t.Context(), c.admins[1], &backup))
	c.publishAtCutoff(101)
	expected := c.listTotals(0, 102)
	copies := schemetest.Must(c.Exchange(0, &rpc.ExchangeRequest{
		Incarnation: c.Incarnations[0], AssignmentVersion: math.MaxUint64, CopyCursor: &rpc.CopyCursor{Sequence: 1},
	})).CopyPage.Copies

	c.stopNodes()
	c.eraseDisks(0, 1, 2)
	schemetest.Must(c.restoreBackup(2, backup.Bytes()))
	c.startNodes(0, 1, 2)
	c.applyToken()
	c.RegisterNodes(0, 1, 2)
	c.LeadMesh(0, 0, 1, 2)
	freeze, publish := c.BuildInterval(0, 0, 101, schemetest.NewSlotRange(0, 10))
	c.RunOperation(0, 0, freeze)
	c.RunOperation(0, 0, publish)
	c.publishAtCutoff(102)
	if totals := c.listTotals(0, 103); totals[1].Reason != "restore_hold" ||
		totals[2].Status != client.StatusPublished {
		t.Fatalf("totals are %+v, expected interval 101 held and 102 published", totals)
	}

	returnCopy := func(sealed *rpc.OutcomeCopy) {
		schemetest.Must(c.Exchange(0, &rpc.ExchangeRequest{
			ReturnedCopies: &rpc.OutcomeCopies{Copies: []*rpc.OutcomeCopy{sealed}},
		}))
	}
	altered := proto.CloneOf(copies[0])
	altered.Ciphertext[len(altered.Ciphertext)/2]++
	if returnCopy(altered); c.listTotals(0, 102)[1].Reason != "restore_hold" {
		t.Error("an altered copy has ended the hold")
	}
	returnCopy(copies[0])
	if diff := cmp.Diff(expected, c.listTotals(1, 102)); diff != "" {
		t.Errorf("totals after the import (-expected +actual):\n%s", diff)
	}
}
