package api_test

import (
	"bytes"
	"errors"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/center/api"
	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestEveryPathHasAnAuditRule(t *testing.T) {
	checkEqual(t, "the paths of disclosures in audit.go", slices.Sorted(maps.Keys(api.ListParametersByPath())),
		api.ListClassifiedPaths())
}

// Each path gets every parameter that could reveal a meter, so a wrong rule fails too.
func TestResponseNamesAMeterOnlyWithARecord(t *testing.T) {
	state := newSampleState()
	state.Findings = []*rpc.Finding{{Kind: "silent_meters", NeighborhoodId: "n0", MeterIds: []string{"meter-0-19"}}}
	state.Meters = map[string]*rpc.FindMeterResponse{"meter-0-19": {
		State: "silent", Enrollments: []*rpc.EnrollmentPeriod{{NeighborhoodId: "n0", From: firstInterval}},
	}}
	cluster, namingCount := apitest.StartCluster(t, 1, state), 0
	store := cluster.Stores[0]
	for path, parameters := range api.ListParametersByPath() {
		for _, included := range []string{"false", "true"} {
			target := path + "?"
			for name, text := range map[string]string{
				"included": included, "id": "meter-0-19", "from": "2027-01-04T00:00:00Z", "to": "2027-01-04T01:00:00Z",
			} {
				if slices.Contains(parameters, name) {
					target += name + "=" + text + "&"
				}
			}
			store.Update(func(state *apitest.State) { state.Reads, state.AuditError = nil, nil })
			statusCode, body := sendRequest(t, cluster, apitest.Token, target)
			namesMeter := strings.Contains(body, "meter-")
			if reads := store.GetState().Reads; statusCode != http.StatusOK || namesMeter != (len(reads) == 1) {
				t.Errorf("%s has status %d, the records %v and the body %.200q", target, statusCode, reads, body)
			} else if namesMeter {
				namingCount++
				store.Update(func(state *apitest.State) { state.AuditError = errors.New("no leader") })
				checkResponse(t, cluster, apitest.Token, target, http.StatusServiceUnavailable, "audit log")
			}
		}
	}
	checkEqual(t, "responses that name a meter", 6, namingCount)
}

func TestPollsShareAKeyAndOtherQueriesDoNot(t *testing.T) {
	cluster := apitest.StartCluster(t, 1, newSampleState())
	const totals = "/v1/totals?included=true&to=2027-01-04T01:00:00Z&from=2027-01-04T00:"
	for _, c := range []struct {
		first, second string
		isShared      bool
	}{
		{"/v1/feed?included=true&limit=1", "/v1/feed?included=true&cursor=" + api.FormatFeedCursor(0, 1), true},
		{totals + "00:00Z", totals + "15:00Z", true},
		{totals + "00:00Z", strings.Replace(totals, "T01", "T02", 1) + "00:00Z", false},
		{totals + "00:00Z&neighborhood=n0", totals + "00:00Z&neighborhood=n1", false},
	} {
		sendRequest(t, cluster, apitest.Token, c.first)
		sendRequest(t, cluster, apitest.Token, c.second)
		reads := cluster.Stores[0].GetState().Reads
		if bytes.Equal(reads[len(reads)-1].ReadKey, reads[len(reads)-2].ReadKey) != c.isShared {
			t.Errorf("%s and %s have the records %v, expected a shared key: %t", c.first, c.second,
				reads[len(reads)-2:], c.isShared)
		}
	}
}

func TestCursorOfAnotherQueryHasItsOwnRecord(t *testing.T) {
	cluster := apitest.StartCluster(t, 1, newSampleState())
	const own = "/v1/totals?included=true&limit=1&from=2027-01-04T00:00:00Z&to=2027-01-04T01:00:00Z"
	const other = "/v1/totals?included=true&from=2001-01-01T00:00:00Z&to=2001-01-01T01:00:00Z"
	_, body := sendRequest(t, cluster, apitest.Token, own)
	cursor := regexp.MustCompile(`p1\.[\w-]+`).FindString(body)
	for _, target := range []string{own + "&cursor=" + cursor, other, other + "&cursor=" + cursor} {
		sendRequest(t, cluster, apitest.Token, target)
	}
	reads := cluster.Stores[0].GetState().Reads
	if !bytes.Equal(reads[0].ReadKey, reads[1].ReadKey) || bytes.Equal(reads[2].ReadKey, reads[3].ReadKey) ||
		!slices.Contains(reads[3].Values, "cursor_from=2027-01-04T00:00:00Z") {
		t.Errorf("the records are %v, expected a new key and the cursor's range only in the last", reads)
	}
}
