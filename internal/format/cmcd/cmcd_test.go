package cmcd

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var examples = map[string]Data{
	"":                              {},
	"bl=21300,br=3200,dl=18500":     {Deadline: 18500 * time.Millisecond, HasDeadline: true},
	"dl=100, bl=900":                {Deadline: 100 * time.Millisecond, HasDeadline: true},
	"bl=0,su":                       {HasDeadline: true, Startup: true},
	"bl=(9000;v 4000;a),su=?0,v=2":  {Deadline: 4 * time.Second, HasDeadline: true},
	`cid="a\",su,dl=5",bl=1000`:     {Deadline: time.Second, HasDeadline: true},
	"dl=-5,bl=x":                    {},
	"dl=4000000000":                 {Deadline: maxBuffer, HasDeadline: true},
	"dl=99999999999999999999,bl=()": {},
}

func TestParse(t *testing.T) {
	for text, expected := range examples {
		require.Equal(t, expected, Parse(text), text)
	}
}

func TestReadUsesQueryOrHeader(t *testing.T) {
	request := httptest.NewRequest(http.MethodGet, "/segment?CMCD=dl%3D2000%2Csu", nil)
	require.Equal(t, Data{Deadline: 2 * time.Second, HasDeadline: true, Startup: true}, Read(request))
	request = httptest.NewRequest(http.MethodGet, "/segment", nil)
	request.Header.Set("CMCD-Request", "bl=3000")
	require.Equal(t, Data{Deadline: 3 * time.Second, HasDeadline: true}, Read(request))
}

func FuzzParse(f *testing.F) {
	for text := range examples {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		deadline := Parse(text).Deadline
		require.True(t, deadline >= 0 && deadline <= maxBuffer, deadline)
	})
}
