package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api"
	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/center/site"
)

func TestOutcomeThatIsNewerThanTheDirectoryIsNotServed(t *testing.T) {
	state := apitest.NewState(1, 1, firstInterval)
	state.Publish(0, firstInterval, 7)
	state.Publish(0, firstInterval+1, 8)
	state.Outcomes, state.UnloadedOutcomes = state.Outcomes[:1], state.Outcomes[1:]
	cluster, from := apitest.StartCluster(t, 1, state), "?from="+firstStart.Format(time.RFC3339)
	for _, target := range []string{"/v1/feed", "/v1/totals" + from, "/v1/rollups" + from} {
		if _, body := sendRequest(t, cluster, apitest.Token, target); !strings.Contains(body, `"total_wh":7`) ||
			strings.Contains(body, `"total_wh":8`) {
			t.Errorf("%s returned %s, expected only the first total", target, body)
		}
	}
}

func TestNeighborhoodRollupCoversItsWholePeriod(t *testing.T) {
	state := apitest.NewState(1, 1, firstInterval+1)
	state.Neighborhoods[0].Sites = append(state.Neighborhoods[0].Sites,
		site.Site{FirstInterval: firstInterval + 6, Feeder: "f9"})
	for offset := range uint32(11) {
		state.Publish(0, firstInterval+1+offset, 10)
	}
	cluster := apitest.StartCluster(t, 1, state)
	for expected, query := range map[string]client.Query{
		"00:00 30, 01:00 40, ": {Feeders: []string{"f0"}},
		"01:00 40, 02:00 40, ": {Feeders: []string{"f9"}},
		"00:00 30, ":           {To: firstStart.Add(time.Second)}, // It ends before the first interval.
	} {
		query.From, query.Period = firstStart, "hour"
		var actual string
		for _, rollup := range apitest.CollectRows(t, cluster.Client.ListRollups(t.Context(), query)) {
			actual += fmt.Sprintf("%s %s, ", rollup.Start.Format("15:04"), formatNullable(rollup.PublishedWh))
		}
		checkEqual(t, fmt.Sprintf("%+v", query), expected, actual)
	}
}

func TestCutOffNodeNeitherAcceptsNorExpiresAToken(t *testing.T) {
	state := newSampleState()
	expired := newToken("expired", api.ScopeTotals)
	expired.ExpiryUnixMs, state.Tokens, state.HasNoQuorum = 1, append(state.Tokens, expired), true
	cluster := apitest.StartCluster(t, 1, state)
	checkResponse(t, cluster, "expired", "/v1/totals", http.StatusServiceUnavailable, "clock")
	checkResponse(t, cluster, apitest.Token, "/v1/feed?cursor="+api.FormatFeedCursor(0, 0),
		http.StatusServiceUnavailable, "no quorum")
}

func TestTimeZoneOfTheNodeIsRefused(t *testing.T) {
	cluster := apitest.StartCluster(t, 1, newSampleState())
	for _, name := range []string{"Local", "localtime", "posixrules"} {
		checkResponse(t, cluster, apitest.Token, "/v1/rollups?time_zone="+name, http.StatusBadRequest, "IANA")
	}
}
