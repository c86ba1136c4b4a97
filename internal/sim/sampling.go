package sim

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"fogsum.example/fogsum/internal/sim/launcher"
	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/scenario"
)

const hostSamplePeriod = time.Second

// startSampling samples this host, and with SamplePeriod also its nodes, until the first call of stop.
func (r *run) startSampling(ctx context.Context) (stop func() error, err error) {
	stopHost, err := writePeriodically(ctx, r.OutputDirectory, record.HostSamplesFile, hostSamplePeriod, r.sampleHost)
	if err != nil || r.SamplePeriod == 0 {
		return stopHost, err
	}
	stopNodes, err := writePeriodically(ctx, r.OutputDirectory, record.SamplesFile, r.SamplePeriod,
		r.launcher.TakeSamples)
	if err != nil {
		return nil, errors.Join(err, stopHost())
	}
	return func() error { return errors.Join(stopHost(), stopNodes()) }, nil
}

func writePeriodically[T any](
	ctx context.Context, directory, name string, period time.Duration, takeSamples func() []T,
) (stop func() error, err error) {
	writer, err := record.NewWriter[T](directory, name, false)
	if err != nil {
		return nil, err
	}
	stopWriting := runPeriodically(ctx, period, func() { writer.Write(takeSamples()...) })
	return sync.OnceValue(func() error {
		stopWriting()
		return writer.Close()
	}), nil
}

func (r *run) sampleHost() []record.HostSample {
	sample := launcher.ReadHostSample()
	sample.Host = r.Hosts.Self
	for tier, hosts := range map[scenario.Tier][]string{
		scenario.TierCenter: r.Hosts.Center, scenario.TierFog: r.Hosts.Fog, scenario.TierMeters: r.Hosts.Meter,
	} {
		if slices.Contains(hosts, r.Hosts.Self) {
			sample.Tiers = append(sample.Tiers, tier)
		}
	}
	slices.Sort(sample.Tiers)
	if r.fleet != nil {
		sample.CollectorCount, sample.Airtime = r.fleet.MeasureAirtime()
	}
	return []record.HostSample{sample}
}
