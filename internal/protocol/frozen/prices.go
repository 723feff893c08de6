package frozen

import (
	"bytes"
	"encoding/json"
	"math"

	pb "tieline/internal/gen/tieline/v1"
)

// A plan that an area has made outside any run has its own end prices under pricesKey, for a MWh and by tie.
const pricesKey = "x-end_prices"

// StatedPrices returns those of a run's open periods as a table, with NaN for any that is not known. It returns nil for a
// plan that a run has made, whose version has its prices.
func StatedPrices(plan []byte, brief *pb.Brief) (perMWh []float64, err error) {
	if !bytes.Contains(plan, []byte(pricesKey)) {
		return nil, nil
	}
	var parts map[string]json.RawMessage
	var byTie map[string][]*float64
	if err = json.Unmarshal(plan, &parts); err != nil || parts[pricesKey] == nil {
		return nil, err
	}
	err = json.Unmarshal(parts[pricesKey], &byTie)
	for _, tie := range brief.Ties {
		for row, period := byTie[tie.Name], int(brief.FromPeriod); period < int(brief.Periods); period++ {
			if perMWh = append(perMWh, math.NaN()); period < len(row) && row[period] != nil {
				perMWh[len(perMWh)-1] = *row[period]
			}
		}
	}
	return perMWh, err
}
