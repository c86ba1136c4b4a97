//go:build unix

package compatibilitytest

import (
	"os"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/center/api/export"
	"fogsum.example/fogsum/internal/center/restore"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/operator/provision"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
	"fogsum.example/fogsum/meter"
)

// The other tests open the first release's files. operationstest publishes the pending totals of these.
func TestFilesOfEveryLaterRelease(t *testing.T) {
	for release, version := range map[string]clusterversion.Version{
		"cd17f01": clusterversion.V4, "511d4af": clusterversion.V4, "f674837": clusterversion.V4,
		"20d2da5b": clusterversion.V4, "2c35205d": clusterversion.V5,
	} {
		t.Run(release, func(t *testing.T) {
			directory := t.TempDir()
			schemetest.Must(0, os.CopyFS(directory, os.DirFS("testdata/"+release)))
			t.Chdir(directory)
			f := &fixture{Directory: schemetest.Must(provision.Open("deployment"))}
			for _, path := range []string{"initial.signed", "rotation.signed"} {
				signed := &enrollmentpb.SignedRosters{}
				schemetest.Must(enrollmentpb.ReadFile(path, signed))
				f.rosters = append(f.rosters, schemetest.Must(roster.Parse(signed.Rosters[0].Roster)))
			}
			f.firstInterval = f.rosters[0].FirstInterval
			schemetest.Must(config.LoadOperator(f.GetOperatorConfigPath()))
			schemetest.Must(0, schemetest.Must(authority.Open("authority", time.Now())).Close())
			for _, format := range []string{"jsonl", "csv", "parquet"} {
				report := schemetest.Must(export.VerifyFile(t.Context(), f.Deployment, "outcomes."+format, format))
				checkEqual(t, "published totals in "+format, report.PublishedCount, 1)
			}
			f.checkMetersAndFogLogs(t)
			t.Run("database", func(t *testing.T) { f.checkCenter(t, version, false) })
			t.Run("backup", func(t *testing.T) { f.checkCenter(t, version, true) })
		})
	}
}

func (f *fixture) checkMetersAndFogLogs(t *testing.T) {
	for index, id := range meterIDs {
		storage := schemetest.Must(meter.OpenFileStorage("meters/" + id))
		m := schemetest.Must(meter.New(meter.Config{Deployment: f.Deployment, Storage: storage}))
		reading := meter.Reading{Interval: f.firstInterval, Wh: 100*int64(index+1) + 1, Duration: 10 * time.Second}
		if m.CheckReading(reading) == nil {
			t.Errorf("%s accepts another reading for an interval that it has reported", id)
		}
		schemetest.Must(0, storage.Close())
	}
	fog := schemetest.Must(config.LoadFog(f.GetFogConfigPath(0)))
	key := store.TableKey{Kind: store.KindReport, Epoch: 1, Interval: f.firstInterval + 2}
	checkEqual(t, "receipted reports", loadFogLog(t, fog).Group(f.rosters[0].Neighborhood).Table(key).Count(), 4)
}

// checkCenter requires the rosters and the published total, and that opening the data finalizes nothing.
func (f *fixture) checkCenter(t *testing.T, version clusterversion.Version, isRestored bool) {
	c := &centerFixture{fixture: f, host: host.System()}
	c.config = schemetest.Must(config.LoadCenter(f.GetCenterConfigPath(0)))
	c.host.Now = func() time.Time { return f.Deployment.Timing.CloseTime(f.firstInterval + 1).Add(9 * time.Second) }
	if isRestored {
		c.config.DataDirectory = t.TempDir()
		schemetest.Must(restore.Run(c.config, c.host, "center.backup", restore.Options{Stopped: c.host.Now()}))
	}
	c.startCenter(t)
	latest := schemetest.Must(c.admin.FetchSchedule(t.Context(), "elm")).GetLatest()
	checkEqual(t, "latest roster", latest.Signature, f.rosters[1].Signature)
	checkEqual(t, "published totals", schemetest.Must(c.admin.FetchStatus(t.Context(), 0)).PublishedCount, 1)
	checkEqual(t, "cluster version", schemetest.Must(c.admin.GetClusterVersion(t.Context())), version)
}
