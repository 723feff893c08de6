package config_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"tieline/internal/platform/config"
	"tieline/internal/platform/identity"
	"tieline/internal/platform/identity/identitytest"
)

const gateway = `{
	"name": "g", "role": "gateway", "area": "north", "data_dir": "data",
	"listen": {"api": ":7400", "peer": ":7401", "x-note": {"any": "comment"}},
	"members": [{"name": "g", "api": "localhost:8400", "peer": "localhost:8401"}],
	"coordinator": ["co:7400"],
	"tls": {"cert": %q, "key": %q, "trust": %q}
}`

func TestLoad(t *testing.T) {
	authorities := identitytest.New(t, "north")
	self := identity.Identity{Area: "north", Role: identity.Gateway, Name: "g"}
	cert, key := authorities.Files(self)
	trust := authorities.TrustFile(identity.Card{Area: "north"})
	valid := fmt.Sprintf(gateway, cert, key, trust)
	path := filepath.Join(t.TempDir(), "node.json")
	load := func(text string) (*config.Node, error) {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return config.Load(path)
	}

	node, err := load(valid)
	if err != nil {
		t.Fatal(err)
	}
	if node.DataDir != filepath.Join(filepath.Dir(path), "data") || node.Credentials.Self != self {
		t.Errorf("loaded %+v", node)
	}

	inUTF16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(valid)
	for _, saved := range []string{"\ufeff" + valid, inUTF16} {
		if same, err := load(saved); err != nil || same.DataDir != node.DataDir {
			t.Errorf("a file as Windows saves it: %v", err)
		}
	}

	another := `{"name": "h", "api": "h:1", "peer": "h:2"}, `
	for _, c := range []struct{ old, new, want string }{
		{`"data_dir"`, `"datadir"`, `datadir: is an unknown field; did you mean "data_dir"?`},
		{`"data_dir"`, `"Data_Dir"`, `Data_Dir: is an unknown field; did you mean "data_dir"?`},
		{`"peer": "localhost`, `"pier": "localhost`, `members[0].pier: is an unknown field; did you mean "peer"?`},
		{`"tls"`, `"archive": {"dir": "a", "keep_versions": 9}, "tls"`, `archive.keep_versions: is an unknown field; did you mean "keep"?`},
		{`"listen": {`, `"listen": {"colour": null, `, `listen.colour: is an unknown field; the fields here are api, peer`},
		{`"data_dir"`, `"data_dir": "other", "data_dir"`, "data_dir: appears twice"},
		{`"listen": {`, `"listen": {"api": ":1", `, "listen.api: appears twice"},
		{`"tls"`, `"archive": {"dir": "a", "keep": 0}, "tls"`, "archive.keep: must be above 0"},
		{`"tls"`, `"store": {"quota_mib": 0.0}, "tls"`, "store.quota_mib: must be above 0"},
		{`"tls"`, `"limits": {"queued_what_ifs": 0}, "tls"`, "limits.queued_what_ifs: must be above 0"},
		{`"tls"`, `"limits": {"improve_for_s": 0}, "tls"`, "limits: are the coordinator's"},
		{`"tls"`, `"page": {"listen": "127.0.0.1:1", "url": "http://h:1", "cert": "c", "key": "k"}, "tls"`, "page.cert: would not be used"},
		{`"data"`, `""`, "data_dir: is required"},
		{`":7401"`, `7401`, "listen.peer: must be a string"},
		{`"gateway"`, `"worker"`, "role: must be"},
		{`"gateway"`, `"coordinator"`, "area: the coordinator belongs to none"},
		{`["co:7400"]`, `[]`, "coordinator: a gateway needs"},
		{`co:7400`, `co`, "coordinator[0]: must be host:port"},
		{`:8401`, `:84010`, "members[0].peer: must be host:port"},
		{`localhost:8401`, `elsewhere:8401`, "tls.cert: x509: certificate is valid for localhost, not elsewhere"},
		{`[{`, `[` + another + `{`, "members: a group has 1, 3 or 5, not 2"},
		{`[{`, `[` + another + another + `{`, `members[1].name: "h" appears twice`},
		{`[{"name": "g"`, `[{"name": "h"`, `members: none is named "g"`},
		{`"g"`, `"h"`, "tls.cert: is for " + self.String()},
		{trust, "", "tls.trust: is required"},
		{trust, authorities.TrustFile(identity.Card{}), "belongs to another party"},
		{trust, identitytest.New(t, "north").TrustFile(identity.Card{Area: "north"}), "tls.cert: " + self.String() + " is not vouched for"},
		{trust, key, "tls.trust: " + key + ": invalid character"},
		{key, cert, "tls.cert and tls.key:"},
		{"\n}", "", "unexpected EOF"},
		{"\n}", "}{}", "text follows"},
	} {
		_, err := load(strings.ReplaceAll(valid, c.old, c.new))
		if err == nil || !strings.HasPrefix(err.Error(), path+": ") || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s for %s: got %v, want %s", c.new, c.old, err, c.want)
		}
	}
}
