package compatibilitytest

import (
	"bytes"
	"encoding/json"
	"errors"
	"log/slog"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center"
	"fogsum.example/fogsum/internal/center/api"
	"fogsum.example/fogsum/internal/center/restore"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/pki/pkitest"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/sim/loopback"
)

type centerFixture struct {
	*fixture
	config *config.Center
	host   host.Host
	admin  *admin.Client
	token  string
}

func openCenterFixture(t *testing.T) *centerFixture {
	f := &centerFixture{fixture: openFixture(t), host: host.System()}
	f.config = schemetest.Must(config.LoadCenter(f.GetCenterConfigPath(0)))
	f.host.Now = func() time.Time { return f.Deployment.Timing.CloseTime(f.firstInterval + 1).Add(7 * time.Second) }
	f.token = strings.TrimSpace(string(schemetest.Must(os.ReadFile("token.txt"))))
	return f
}

func (f *centerFixture) startCenter(t *testing.T) {
	reservation := schemetest.Must(loopback.ReservePorts(2, nil))
	t.Cleanup(reservation.Release)
	formatAddress := func(index int) string {
		return netip.AddrPortFrom(loopback.Address, reservation.Ports[index]).String()
	}
	f.config.RPCListen, f.config.APIListen, f.config.MetricsListen = formatAddress(0), formatAddress(1), ""
	ca := pkitest.NewCA(t) // The stored certificates expire.
	f.config.TLS = pkitest.IssueFiles(t, ca, pki.Identity{Role: pki.RoleCenter})
	result := make(chan error)
	go func() { result <- center.Run(t.Context(), f.config, f.host, slog.New(slog.DiscardHandler)) }()
	f.admin = admin.NewClient(&config.Operator{
		Deployment: f.Deployment, TLS: pkitest.IssueFiles(t, ca, pki.Identity{Role: pki.RoleOperator}),
		Centers: []string{f.config.RPCListen},
	}, time.Minute)
	t.Cleanup(func() {
		if err := errors.Join(f.admin.Close(), <-result); err != nil {
			t.Error(err)
		}
	})
}

func (f *centerFixture) checkContent(t *testing.T) {
	topology := schemetest.Must(f.admin.FetchTopology(t.Context()))
	checkEqual(t, "substations", topology.MapSubstations(), map[string]uint32{"north": 0, "south": 1, "east": 2})
	latest := schemetest.Must(f.admin.FetchSchedule(t.Context(), "elm")).GetLatest()
	checkEqual(t, "latest roster", schemetest.Must(latest.MarshalBinary()),
		schemetest.Must(f.rosters[1].MarshalBinary()))

	var expected, listed []client.Total
	for line := range bytes.Lines(schemetest.Must(os.ReadFile("outcomes.jsonl"))) {
		var total client.Total
		schemetest.Must(0, json.Unmarshal(line, &total))
		expected = append(expected, total)
	}
	// The release's export lacks these fields.
	expected[0].Name, expected[0].Substation, expected[0].CoveragePercent = "elm", "north", 100
	expected[1].Name, expected[1].Substation, expected[1].MissingMeters = "elm", "north", []string{"m-5"}
	expected[0].Final, expected[1].Final = true, true
	apiClient := schemetest.Must(client.New(client.Config{
		URLs: []string{"https://" + f.config.APIListen}, Token: f.token, CAFile: f.config.TLS.CA,
	}))
	defer apiClient.Close()
	for total, err := range apiClient.ListTotals(t.Context(), client.Query{From: expected[0].Start, Included: true}) {
		listed = append(listed, schemetest.Must(total, err))
	}
	checkEqual(t, "totals", listed, expected)
	for batch, err := range apiClient.FollowFeed(t.Context(), client.FeedOptions{Included: true}) {
		checkEqual(t, "feed", schemetest.Must(batch, err).Totals, expected)
		break
	}
}

func TestCenterDatabase(t *testing.T) {
	f := openCenterFixture(t)
	f.startCenter(t)
	f.checkContent(t)
}

// A crash can leave any number of log entries unapplied. Here it is all of them.
func TestCenterRaftLog(t *testing.T) {
	f := openCenterFixture(t)
	appliedKey, firstLedgerKey := []byte{0x0f}, []byte{0x10}
	database := schemetest.Must(pebble.Open(f.config.DataDirectory, nil))
	value, closer, err := database.Get(appliedKey)
	var applied rpc.RaftCheckpoint
	schemetest.Must(0, errors.Join(proto.Unmarshal(schemetest.Must(value, err), &applied), closer.Close()))
	applied.Index, applied.Term = 1, 1
	schemetest.Must(0, errors.Join(
		database.Set(appliedKey, schemetest.Must(proto.Marshal(&applied)), nil),
		database.DeleteRange(firstLedgerKey, []byte{0xff}, nil),
		database.Close()))
	f.startCenter(t)
	f.checkContent(t)
}

func TestCenterBackup(t *testing.T) {
	f := openCenterFixture(t)
	f.config.DataDirectory = t.TempDir()
	result := schemetest.Must(restore.Run(f.config, f.host, "center.backup", restore.Options{Stopped: f.host.Now()}))
	checkEqual(t, "token hash", result.RevokedTokens[0].Hash, api.HashToken(f.token))
	f.startCenter(t)
	f.token = schemetest.Must(f.admin.CreateToken(t.Context(), "reader", api.ListScopes(), 100*365*24*time.Hour))
	f.checkContent(t)
}
