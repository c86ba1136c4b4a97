// Package dsmrtest writes P1 telegrams for tests.
package dsmrtest

import (
	"fmt"
	"strings"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/meterinput/dsmr"
)

// Model is the identification line of each telegram.
const Model = "XMX5LGBBFG1009325446"

// Location is the time zone of each telegram.
var Location = schemetest.Must(time.LoadLocation(dsmr.DefaultTimeZone))

// FormatTimestamp returns instant in Dutch time, with its DST flag.
func FormatTimestamp(instant time.Time) string {
	local := instant.In(Location)
	return local.Format("060102150405") + map[bool]string{false: "W", true: "S"}[local.IsDST()]
}

// AppendChecksum returns a telegram with a header, lines and a checksum.
func AppendChecksum(lines ...string) string {
	text := "/" + Model + "\r\n\r\n" + strings.Join(lines, "\r\n") + "\r\n!"
	return fmt.Sprintf("%s%04X\r\n", text, dsmr.ComputeChecksum([]byte(text)))
}

// Encode returns t as a meter of the version, 42 or 50, sends it. It has a gas meter too.
func Encode(version int, t dsmr.Telegram) string {
	lines := []string{
		fmt.Sprintf("1-3:0.2.8(%d)", version), "0-0:1.0.0(" + FormatTimestamp(t.Time) + ")",
		"0-0:96.1.1(" + t.EquipmentID + ")",
	}
	for direction, registersWh := range [][]int64{t.ImportWh, t.ExportWh, t.ImportVarh, t.ExportVarh} {
		unit := []string{"kWh", "kvarh"}[direction/2]
		for index, wh := range registersWh {
			lines = append(lines,
				fmt.Sprintf("1-0:%d.8.%d(%06d.%03d*%s)", direction+1, index+1, wh/1000, wh%1000, unit))
		}
	}
	log := fmt.Sprintf("1-0:99.97.0(%d)(0-0:96.7.19)", len(t.Failures))
	for _, failure := range t.Failures {
		log += fmt.Sprintf("(%s)(%010.0f*s)", FormatTimestamp(failure.End), failure.Duration.Seconds())
	}
	for index, power := range []*dsmr.Power{t.Power, t.ReactivePower} {
		if unit := []string{"kW", "kvar"}[index]; power != nil {
			lines = append(lines, fmt.Sprintf("1-0:%d.7.0(%06.3f*%s)", 2*index+1, power.ImportW/1000, unit),
				fmt.Sprintf("1-0:%d.7.0(%06.3f*%s)", 2*index+2, power.ExportW/1000, unit))
		}
	}
	lines = append(lines, fmt.Sprintf("0-0:96.14.0(%04d)", len(t.ImportWh)),
		fmt.Sprintf("0-0:96.7.21(%05d)", t.FailureCount), "0-0:96.7.9(00000)", log, "0-0:96.13.0()")
	if t.IsDisconnected {
		lines = append(lines, "0-0:96.3.10(0)")
	}
	if version >= 50 {
		lines = append(lines, "1-0:32.7.0(231.0*V)")
	}
	return AppendChecksum(append(lines, "0-1:24.1.0(003)", "0-1:96.1.0(47303031)",
		"0-1:24.2.1("+FormatTimestamp(t.Time.Truncate(time.Hour))+")(01234.567*m3)")...)
}
