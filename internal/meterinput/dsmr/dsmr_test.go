package dsmr_test

import (
	"errors"
	"fmt"
	"io"
	"math/bits"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/meterinput/dsmr"
	"fogsum.example/fogsum/internal/meterinput/dsmr/dsmrtest"
)

var baseLines = []string{
	"0-0:1.0.0(261025023000S)", "1-0:1.8.1(004127.001*kWh)", "1-0:1.8.2(000000.020*kWh)",
	"1-0:2.8.1(000000.000*kWh)", "1-0:2.8.2(999999.999*kWh)",
}

func makeBaseTelegram() dsmr.Telegram {
	return dsmr.Telegram{
		Time:     time.Date(2026, 10, 25, 0, 30, 0, 0, time.UTC),
		Model:    dsmrtest.Model,
		ImportWh: []int64{4127001, 20}, ExportWh: []int64{0, 999999999},
	}
}

// readAll returns the valid telegrams of text, and the errors for the others.
func readAll(t *testing.T, text string) (telegrams []dsmr.Telegram, failures []error) {
	t.Helper()
	for reader := dsmr.NewReader(iotest.HalfReader(strings.NewReader(text)), dsmrtest.Location); ; {
		switch telegram, err := reader.ReadTelegram(); {
		case err == nil:
			telegrams = append(telegrams, telegram)
		case errors.Is(err, dsmr.ErrInvalid):
			failures = append(failures, err)
		case errors.Is(err, io.EOF):
			return telegrams, failures
		default:
			t.Fatal(err)
		}
	}
}

func TestChecksumIsCRC16ARC(t *testing.T) {
	if checksum := dsmr.ComputeChecksum([]byte("123456789")); checksum != 0xbb3d {
		t.Errorf("the check value is %#x, expected 0xbb3d", checksum)
	}
}

func TestObjects(t *testing.T) {
	disconnect := func(t *dsmr.Telegram) { t.IsDisconnected = true }
	for lines, change := range map[string]func(*dsmr.Telegram){
		"0-1:24.2.1(261025020000S)(00012.345*m3) 0-1:96.1.1(47) 1-0:3.8.1(000747*varh)": nil,

		"0-0:96.3.10(1) 1-0:32.7.0(000.0*V) 1-0:52.7.0(230.1*V)": nil,

		"0-0:96.3.10(ON) 0-0:96.50.68(ON) 0-1:96.3.10(0) 0-0:96.7.21() 0-0:96.14.0(TARIFF)": nil,
		"0-0:96.1.1() 1-0:0.0.0(00000000) 0-0:96.1.0(30303030) 0-1:96.1.0(47)":              nil,

		"1-0:3.8.0(1.5*kvarh) 1-0:4.8.0(7*kWh)":                 nil,
		"1-0:5.8.0(1*varh) 1-0:6.8.0(2*varh) 1-0:7.8.0(3*varh)": nil,

		"1-0:3.8.0(00000021.988*kVArh) 1-0:4.8.0(7*varh) 1-0:5.8.0(1*varh)": func(t *dsmr.Telegram) {
			t.ImportVarh, t.ExportVarh = []int64{21988}, []int64{7}
		},
		"1-0:5.8.0(1*varh) 1-0:6.8.0(2*varh) 1-0:7.8.0(3*varh) 1-0:8.8.0(4*varh)": func(t *dsmr.Telegram) {
			t.ImportVarh, t.ExportVarh = []int64{1, 2}, []int64{3, 4}
		},

		"1-0:1.8.12(000000.005*KWh) 1-0:2.8.12(6*Wh)": func(t *dsmr.Telegram) {
			t.ImportWh, t.ExportWh = append(t.ImportWh, 5), append(t.ExportWh, 6)
		},
		"1-0:3.8.0(1*varh) 1-0:4.8.1(2*varh)": nil,
		"1-0:3.8.1(1*varh) 1-0:4.8.1(2*varh)": nil,
		"1-0:3.8.0(3*varh) 1-0:4.8.1(2*varh) 1-0:5.8.0(1*varh) 1-0:6.8.0(2*varh) 1-0:7.8.0(3*varh) " +
			"1-0:8.8.0(4*varh) 1-0:7.7.0(0.1*kvar) 1-0:8.7.0(0.2*kvar)": func(t *dsmr.Telegram) {
			t.ImportVarh, t.ExportVarh = []int64{1, 2}, []int64{3, 4}
			t.ReactivePower = &dsmr.Power{ExportW: 300, ResolutionWh: 1}
		},
		"1-0:1.8.0(4127.0*kWh) 1-0:1.7.0(01.500*kW) 1-0:2.7.0(20*W)": func(t *dsmr.Telegram) {
			t.ImportWh, t.Power = []int64{4127000}, &dsmr.Power{ImportW: 1500, ExportW: 20, ResolutionWh: 100}
		},
		"0-0:98.1.0 ( 0-0:1.0.0(260101000000W) 1-0:1.8.1(4000.000*kWh) ) 0-0:96.3.10(0)": disconnect,
		"0-0:98.1.0( 0-0:1.0.0(260101000000W) 1-0:1.8.0(4000.000*kWh)) 0-0:96.3.10(0)":   disconnect,
		"0-0:98.1.0 ( 1-0:1.8.0(4000.000*kWh)":                                           nil,
		"0-0:96.13.0(:-() 0-0:96.3.10(0)":                                                disconnect,

		"0-0:96.3.10(OFF)":                        disconnect,
		"0-0:96.50.68(OFF)":                       disconnect,
		"1-0:32.7.0(0000.000*kV)":                 disconnect,
		"0-0:42.0.0(ABC71) 0-0:96.1.0(71)":        func(t *dsmr.Telegram) { t.EquipmentID = "71 ABC71" },
		"0-0:0.0.0(3537)":                         func(t *dsmr.Telegram) { t.EquipmentID = "3537" },
		"1-0:0.0.0*255(0272)":                     func(t *dsmr.Telegram) { t.EquipmentID = "0272" },
		"0-0:96.3.10(0)":                          disconnect,
		"0-0:96.3.10(2)":                          disconnect,
		"1-0:32.7.0(000.0*V) 1-0:52.7.0(000.0*V)": disconnect,
		"0-0:96.1.1(4530)":                        func(t *dsmr.Telegram) { t.EquipmentID = "4530" },
		"0-0:96.7.21(00004) 0-0:96.7.9(00002)":    func(t *dsmr.Telegram) { t.FailureCount = 6 },
		"1-0:1.8.0(004127021*Wh)":                 func(t *dsmr.Telegram) { t.ImportWh = []int64{4127021} },

		"1-0:99.97.0(2)(0-0:96.7.19)(000000000000W)(2147483647*s)" +
			"(261025023000W)(0000000240*s)": func(t *dsmr.Telegram) {
			t.Failures = []dsmr.PowerFailure{{End: t.Time.Add(time.Hour), Duration: 4 * time.Minute}}
		},
	} {
		expected := makeBaseTelegram()
		if change != nil {
			change(&expected)
		}
		actual, failures := readAll(t, dsmrtest.AppendChecksum(slices.Concat(baseLines, strings.Fields(lines))...))
		if !reflect.DeepEqual(actual, []dsmr.Telegram{expected}) {
			t.Errorf("%s gives %+v and errors %v, expected %+v", lines, actual, failures, expected)
		}
	}
}

func TestTimestampsAcrossDSTChanges(t *testing.T) {
	for _, change := range []time.Time{
		time.Date(2026, 3, 29, 1, 0, 0, 0, time.UTC), time.Date(2026, 10, 25, 1, 0, 0, 0, time.UTC),
	} {
		for offset := -2 * time.Hour; offset < 2*time.Hour; offset += 15 * time.Minute {
			expected := makeBaseTelegram()
			expected.Time = change.Add(offset)
			actual, _ := readAll(t, dsmrtest.Encode(50, expected))
			if !reflect.DeepEqual(actual, []dsmr.Telegram{expected}) {
				t.Errorf("the telegrams are %+v, expected %+v", actual, expected)
			}
		}
	}
}

func TestTimestampsOfOtherCountries(t *testing.T) {
	for _, test := range []struct{ zone, timestamp, expected string }{
		{"Europe/Stockholm", "260701120000W", "2026-07-01 11:00:00"},
		{"Europe/Helsinki", "260701120000W", "2026-07-01 10:00:00"},
		{"Europe/Vilnius", "260701120000S", "2026-07-01 09:00:00"},
		{"Europe/Dublin", "260101120000W", "2026-01-01 12:00:00"},
		{"Europe/Dublin", "260701120000S", "2026-07-01 11:00:00"},
		{"Australia/Sydney", "260101120000S", "2026-01-01 01:00:00"},
		{"Europe/Warsaw", "260701120000", "2026-07-01 10:00:00"},
		{"Europe/Warsaw", "261025023000", "daylight saving"},
	} {
		text := dsmrtest.AppendChecksum(append([]string{"0-0:1.0.0(" + test.timestamp + ")"}, baseLines[1:]...)...)
		location := schemetest.Must(time.LoadLocation(test.zone))
		telegram, err := dsmr.NewReader(strings.NewReader(text), location).ReadTelegram()
		if !strings.Contains(fmt.Sprint(telegram.Time, err), test.expected) {
			t.Errorf("%+v gives %s and error %v", test, telegram.Time, err)
		}
	}
}

func TestRegistersOfChannel1AndAHeaderWithoutAnEmptyLine(t *testing.T) {
	body := strings.ReplaceAll(strings.Join(baseLines, "\r\n"), "1-0:", "1-1:")
	text := "/" + dsmrtest.Model + "\r\n" + body + "\r\n!"
	actual, failures := readAll(t, fmt.Sprintf("%s%X\r\n", text, dsmr.ComputeChecksum([]byte(text))))
	if expected := []dsmr.Telegram{makeBaseTelegram()}; !reflect.DeepEqual(actual, expected) {
		t.Errorf("the telegrams are %+v and the errors %v, expected %+v", actual, failures, expected)
	}
}

func TestHeaderWithASecondSlash(t *testing.T) {
	text := "/HLY5/D545\r\n\r\n" + strings.Join(baseLines, "\r\n") + "\r\n!"
	actual, failures := readAll(t, fmt.Sprintf("%s%X\r\n", text, dsmr.ComputeChecksum([]byte(text))))
	if len(actual) != 1 || actual[0].Model != "HLY5/D545" {
		t.Errorf("the telegrams are %+v and the errors %v, expected one of HLY5/D545", actual, failures)
	}
}

func TestReaderContinuesAfterInvalidInput(t *testing.T) {
	valid := dsmrtest.AppendChecksum(baseLines...)
	replace := func(old, replacement string) string {
		return dsmrtest.AppendChecksum(strings.Replace(strings.Join(baseLines, "\r\n"), old, replacement, 2))
	}
	for expected, text := range map[string]string{
		"checksum mismatch":      strings.Replace(valid, "4127", "4128", 1),
		"DSMR 4 or later":        valid[:strings.Index(valid, "!")+1] + "\r\n",
		"no header":              valid[40:],
		"115,200 baud":           strings.Repeat("\xff", dsmr.MaxTelegramSize+1),
		"YYMMDDhhmmss":           replace("000S", "000X"),
		"no register 1-0:2.8.1":  replace("2.8.", "4.8."),
		"no register 1-0:2.8.2":  replace("2.8.2", "4.8.2"),
		"no register 1-0:1.8.3":  dsmrtest.AppendChecksum(append(slices.Clone(baseLines), "0-0:96.14.0(0003)")...),
		"one of several tariffs": dsmrtest.AppendChecksum(baseLines[0], "1-0:1.8.0(1*Wh)", "1-0:2.8.1(1*Wh)"),
		"occurs 2 times":         dsmrtest.AppendChecksum(append(slices.Clone(baseLines), baseLines[0])...),
		"one 1-0:1.8.1":          replace("1.8.2", "1.8.1"),
		"1-0:1.8.1 with a num":   replace("001*kWh", "001*MWh"),
		"no state of a breaker":  dsmrtest.AppendChecksum(append(slices.Clone(baseLines), "0-0:96.3.10(?)")...),
		"96.7.21 is not a count": dsmrtest.AppendChecksum(append(slices.Clone(baseLines), "0-0:96.7.21(x)")...),
	} {
		// The stream starts within a telegram, and has a truncated one and one without carriage returns.
		telegrams, failures := readAll(t, valid[40:]+valid+text+valid[:60]+"\x00"+strings.ReplaceAll(valid, "\r", ""))
		if message := fmt.Sprint(failures); len(telegrams) != 2 || len(failures) != 1 ||
			!strings.Contains(message, expected) || strings.Contains(message, "412") {
			t.Errorf("%d telegrams and errors %v, expected 2 and %q without a value", len(telegrams), failures,
				expected)
		}
	}
}

func TestParityBitsAndNonASCIIText(t *testing.T) {
	withParity := []byte(dsmrtest.AppendChecksum(baseLines...))
	for index, character := range withParity {
		withParity[index] |= byte(bits.OnesCount8(character)%2) << 7
	}
	withText := dsmrtest.AppendChecksum(append(slices.Clone(baseLines), "0-0:96.13.0(\xe9\x8d)")...)
	actual, failures := readAll(t, string(withParity)+withText)
	if expected := slices.Repeat([]dsmr.Telegram{makeBaseTelegram()}, 2); !reflect.DeepEqual(actual, expected) {
		t.Errorf("the telegrams are %+v and the errors %v, expected %+v", actual, failures, expected)
	}
}

func TestNoFlippedBitGivesOtherValues(t *testing.T) {
	valid := dsmrtest.AppendChecksum(baseLines...)
	for bit := range 8 * len(valid) {
		flipped := []byte(valid)
		flipped[bit/8] ^= 1 << (bit % 8)
		telegrams, _ := readAll(t, string(flipped)+valid+valid)
		for _, telegram := range telegrams {
			if !reflect.DeepEqual(telegram, makeBaseTelegram()) {
				t.Errorf("bit %d: the telegram is %+v", bit, telegram)
			}
		}
		if len(telegrams) == 0 {
			t.Errorf("bit %d: the following telegrams are lost", bit)
		}
	}
}

func FuzzTelegram(f *testing.F) {
	f.Add(strings.Join(baseLines, "\r\n") + "\r\n1-0:99.97.0(1)(0-0:96.7.19)(261025023000W)(9999999999*s)")
	f.Fuzz(func(t *testing.T, lines string) {
		telegrams, _ := readAll(t, dsmrtest.AppendChecksum(lines))
		for _, telegram := range telegrams {
			if slices.Min(telegram.ImportWh) < 0 || slices.Min(telegram.ExportWh) < 0 ||
				slices.ContainsFunc(telegram.Failures, func(f dsmr.PowerFailure) bool { return f.Duration < 0 }) {
				t.Errorf("the telegram is %+v, expected no negative value", telegram)
			}
		}
	})
}
