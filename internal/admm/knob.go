package admm

import (
	"fmt"
	"os"
	"strconv"
)

func knob(name string, value float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv("K_"+name), 64); err == nil {
		return v
	}
	return value
}

func trace(format string, args ...any) {
	if os.Getenv("K_TRACE") != "" {
		fmt.Fprintf(os.Stderr, format+"\n", args...)
	}
}
