package areafiles

import (
	"encoding/json"
	"os"
	"testing"
	"time"
)

func TestTimesAreReadAsTheWorkersReadThem(t *testing.T) {
	var forms map[string][]string
	if content, err := os.ReadFile("testdata/times.json"); err != nil || json.Unmarshal(content, &forms) != nil {
		t.Fatal("the examples cannot be read:", err)
	}
	for meaning, texts := range forms {
		want, _ := time.Parse(time.RFC3339, meaning)
		for _, text := range texts {
			if got := timeOf(text); !got.Equal(want) {
				t.Errorf("%q is read as %v, but means %s", text, got, meaning)
			}
		}
	}
}
