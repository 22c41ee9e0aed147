package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
)

var testColumnNames = viewColumnNames{id: []string{"id", "video_id"}, views: []string{"views"}}

func TestParseViewCounts(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("ID\tViews\r\na\t1234\r\nb\t0\r\n")
	require.NoError(t, err)
	for _, text := range []string{
		"a,1234\nb,0",
		"a;1,234\nb;0",
		"id,views\ra,1234\rb,0\r",
		"\ufeffid,views\r\nb,0\r\n,\r\n\r\na,\"1,234\"\r\n",
		"Report,2030\n\nViews;Title;Video ID\n1.234;One, two;a\n0,00;\"x;y\";b\n",
		"day, id, views\n1, a, 1e3\n2, a, 234.0\n2, b, 0\n",
		"id|views\na|1\u00a0234\nb|0|\n",
		"a,1234\nb,0\nTotal,1234",
		utf16,
	} {
		views, err := parseViewCounts(strings.NewReader(text), testColumnNames)
		require.NoError(t, err, text)
		require.Equal(t, []api.VideoViews{{ID: "a", Views: 1234}, {ID: "b"}}, views, text)
	}
	for text, expected := range map[string]string{
		"":                       "--id-column",
		"name,hits\na,1":         "--id-column",
		"id,views\na,1,234":      "line 2: the row has 3 columns, expected 2",
		"id,views\n\na,-1":       `line 3: the views are "-1"`,
		"id,views\na,1.2K":       `the views are "1.2K"`,
		"id,views\nMy video,1\n": `line 2: invalid video ID "My video"`,
	} {
		_, err := parseViewCounts(strings.NewReader(text), testColumnNames)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzParseViewCounts(f *testing.F) {
	f.Add("title\nviews;id\n1.234;a\n")
	f.Add("a,1\na,2e3\n")
	f.Fuzz(func(t *testing.T, text string) {
		views, _ := parseViewCounts(strings.NewReader(text), testColumnNames)
		for index, listed := range views {
			require.NoError(t, video.ValidateID(listed.ID))
			require.GreaterOrEqual(t, listed.Views, 0.0)
			require.True(t, index == 0 || views[index-1].ID < listed.ID)
		}
	})
}
