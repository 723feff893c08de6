package config

import (
	"fmt"
	"strings"
	"testing"
)

func TestALoginNeverTravelsInTheClear(t *testing.T) {
	for page, want := range map[Page]string{
		{Listen: "127.1.2.3:80", URL: "http://127.1.2.3"}:     "<nil>",
		{Listen: ":443", URL: "https://co"}:                   "<nil>",
		{Listen: ":80", URL: "http://localhost"}:              "page.url: must be https unless",
		{Listen: "192.0.2.1:80", URL: "http://co"}:            "page.url: must be https unless",
		{Listen: ":443", URL: "https://co/page"}:              "page.url: must be https://host:port",
		{Listen: ":443", URL: "https://co", Cert: "page.pem"}: "page.cert and page.key",
	} {
		if got := fmt.Sprint(page.check()); !strings.HasPrefix(got, want) {
			t.Errorf("%+v: got %s, want %s", page, got, want)
		}
	}
}
