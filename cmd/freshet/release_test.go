package main

import (
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

func TestAShareIsAPercentageOrAFraction(t *testing.T) {
	for text, want := range map[string]float64{"25%": 0.25, " 25 % ": 0.25, "0.25": 0.25, "100%": 1, "25": 0, "0%": 0, "-1": 0, "NaN": 0} {
		if got, err := parseShare(text); got != want || (err != nil) != (want == 0) {
			t.Errorf("%q gave %v and %v", text, got, err)
		}
	}
}

func TestATablesShapeIsAFormatAndADimension(t *testing.T) {
	for text, dimension := range map[string]uint32{"items=fp16:64": 64, "items = FP16 : 64": 64, "items=fp16:Dense": 0} {
		table, err := parseTableShape(text)
		if err != nil || table.Name != "items" || table.Format != freshetv1.Format_FORMAT_FP16 || table.Dimension != dimension {
			t.Errorf("%q gave %v and %v", text, table, err)
		}
	}
	for _, text := range []string{"items", "items=fp16", "items=fp8:4", "items=fp16:0", "items=fp16:65536"} {
		if table, err := parseTableShape(text); err == nil {
			t.Errorf("%q gave %v", text, table)
		}
	}
}
