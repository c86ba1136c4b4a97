package center

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/pki/pkitest"
	"fogsum.example/fogsum/internal/protocol/recordfile"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// writeSignedFile writes the first rosters of the neighborhoods 0 to 2, each in a record. edit gets the last.
func (c *cluster) writeSignedFile(effectiveInterval uint32, edit func(*enrollmentpb.SignedRoster)) string {
	store, placement := recordfile.NewStore(""), &rpc.ApplyRequest{FogNodes: centertest.NewFogNodes(3)}
	putMessage := func(key uint32, message *enrollmentpb.SignedRosters) {
		schemetest.Must(key, enrollmentpb.PutMessage(store, uint64(key), message))
	}
	for number := range uint32(3) {
		placement.Neighborhoods = append(placement.Neighborhoods, centertest.NewNeighborhood(number, 0, 1, 2))
		signed := &enrollmentpb.SignedRoster{Roster: c.SignRoster(centertest.NewSpec(number, 10))}
		if number == 2 {
			edit(signed)
		}
		putMessage(1+number, &enrollmentpb.SignedRosters{Rosters: []*enrollmentpb.SignedRoster{signed}})
	}
	putMessage(enrollmentpb.HeadKey, &enrollmentpb.SignedRosters{
		Placement: schemetest.Must(enrollmentpb.Encode(placement)), EffectiveInterval: effectiveInterval,
	})
	path := filepath.Join(c.tb.TempDir(), "signed")
	schemetest.Must(store.WriteFile(path, enrollmentpb.GetFirstLine[*enrollmentpb.SignedRosters]()))
	return path
}

func TestSignedFileIsCheckedWholeAndAppliedInParts(t *testing.T) {
	defer func(size int) { enrollment.MaxChangeSize = size }(enrollment.MaxChangeSize)
	enrollment.MaxChangeSize = 1
	c := newCluster(t)
	c.bootstrap()
	client := admin.NewClient(&config.Operator{
		Deployment: c.Deployment, TLS: pkitest.IssueFiles(t, c.ca, pki.Identity{Role: pki.RoleOperator}),
		Centers: []string{c.configs[0].RPCListen},
	}, time.Minute)
	defer client.Close()

	const past, future = 0, math.MaxUint32 // The client compares them with the system clock.
	// Only the center verifies a roster against its signature.
	alterRoster := func(s *enrollmentpb.SignedRoster) { s.Roster[len(s.Roster)-1] = 'x' }
	intactPath := c.writeSignedFile(future, func(*enrollmentpb.SignedRoster) {})
	damaged := schemetest.Must(os.ReadFile(intactPath))
	damaged[strings.LastIndex(string(damaged), "n2-m9")]++
	schemetest.Must(0, os.WriteFile(intactPath+".damaged", damaged, 0o600))
	for _, test := range []struct {
		path, expected string
		expectedCount  int
	}{
		{intactPath + ".damaged", "checksum does not match", 0},
		{
			c.writeSignedFile(future, func(s *enrollmentpb.SignedRoster) { s.BaseVersion = 7 }),
			"planned against version 7", 0,
		},
		{c.writeSignedFile(future, alterRoster), "The center has 2 rosters of the file; the same command applies", 2},
		{c.writeSignedFile(past, alterRoster), "roster supersede\nThe center has 2 rosters of the file\n", 2},
		{intactPath, "{1 2} <nil>", 3},
		{intactPath, "{0 3} <nil>", 3},
	} {
		actual := fmt.Sprintln(enrollment.Apply(t.Context(), client, test.path))
		var numbers []uint32
		schemetest.Must(0, client.ScanRosters(t.Context(), nil, rpc.RosterSelection_ROSTER_SELECTION_LATEST_HEADER,
			func(schedule roster.Schedule) { numbers = append(numbers, schedule.GetLatest().Neighborhood) }))
		if !strings.Contains(actual, test.expected) || !slices.Equal(numbers, []uint32{0, 1, 2}[:test.expectedCount]) {
			t.Fatalf("the result is %q and the center has the rosters of %v, expected %q and %d rosters",
				actual, numbers, test.expected, test.expectedCount)
		}
	}
}
