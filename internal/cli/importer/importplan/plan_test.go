package importplan

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

// firstLine is of version 1, which every later release must read.
const firstLine = `{"version":1,"action":"import","id":"a","source":"s3://media/","name":"é.mp4","files":[{"name":"é.mp4","size":5000000000,"etag":"0123","modified":"2020-01-01T00:00:00Z"}]}` + "\n"

var secondLine = strings.NewReplacer(`"a"`, `"b"`, "é", "b").Replace(firstLine)

func createPlan(t testing.TB) *Plan {
	plan, err := Create(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, plan.Close()) })
	return plan
}

func reformatPlan(t *testing.T, text string) (string, error) {
	plan := createPlan(t)
	if err := plan.Load(t.Context(), strings.NewReader(text), func(*Entry) error { return nil }); err != nil {
		return "", err
	}
	var output strings.Builder
	err := plan.Visit(t.Context(), func(entry *Entry) error { return WriteEntry(&output, entry) })
	return output.String(), err
}

func TestPlanIsReadAsEditorsSaveIt(t *testing.T) {
	text := firstLine + secondLine
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	require.NoError(t, err)
	for _, variant := range []string{
		text, utf16Text, "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n"), "\n" + firstLine + " \n" + strings.TrimSpace(secondLine), strings.ReplaceAll(text, ",", ",\n  "),
	} {
		actual, err := reformatPlan(t, variant)
		require.NoError(t, err)
		require.Equal(t, text, actual)
	}
}

func TestInvalidPlanNamesItsLineAndCause(t *testing.T) {
	editLine := func(old, replacement string) string { return strings.Replace(secondLine, old, replacement, 1) }
	for line, expected := range map[string]string{
		editLine(`"import"`, `"imprt"`):                        `line 3: action is "imprt"`,
		editLine(`"id"`, `"ID"`):                               `line 3: the field "ID" is unknown`,
		editLine(`"id":"b"`, `"id":"b","id":"c"`):              `duplicate`,
		editLine(`"version":1`, `"version":2,"windows":[]`):    "line 3: version is 2, expected 1",
		editLine(`"b"`, `"b/c"`):                               `"b/c"`,
		editLine(`"b"`, `"a"`):                                 `s3://media/b.mp4 and s3://media/é.mp4 would be stored as "a"`,
		editLine(`5000000000`, `"5 GB"`):                       `line 3: the field "files/0/size" has an invalid value`,
		editLine(`s3://media/`, `s3://media`):                  "line 3: source is",
		editLine(`}]`, `},{"name":"de.srt","path":"de.srt"}]`): `line 3: file "b.mp4": path is ""`,
		editLine(`b.mp4`, "\xe9.mp4"):                          "UTF-8",
		secondLine[:90]:                                        "line 3: expected a JSON object",
		"[" + secondLine + "]":                                 "line 3: it is an array",
	} {
		_, err := reformatPlan(t, firstLine+"\n"+line)
		require.ErrorContains(t, err, expected, line)
	}
}

func TestCollisionLeavesAtMostOneImport(t *testing.T) {
	// An entry is its content, with the suffix + for the owner of the ID.
	for contents, expected := range map[string]string{
		"x y": "review review", "x x": "import ignore", "x y+": "review import", "x x+ y": "ignore import review", "x": "import",
	} {
		plan := createPlan(t)
		for index, content := range strings.Fields(contents) {
			require.NoError(t, plan.Add(&Entry{Action: Import, ID: "film", Name: fmt.Sprint(index, content), Files: []File{{EntityTag: content[:1]}}}))
		}
		require.NoError(t, plan.ResolveCollisions(t.Context(), func(entry *Entry) bool { return strings.HasSuffix(entry.Name, "+") }))
		var actions []string
		require.NoError(t, plan.Visit(t.Context(), func(entry *Entry) error {
			actions = append(actions, string(entry.Action))
			return nil
		}))
		require.Equal(t, expected, strings.Join(actions, " "), contents)
	}
}

func FuzzLoad(f *testing.F) {
	f.Add(firstLine + secondLine)
	f.Fuzz(func(t *testing.T, text string) {
		if first, err := reformatPlan(t, text); err == nil {
			second, err := reformatPlan(t, first)
			require.NoError(t, err)
			require.Equal(t, first, second)
		}
	})
}
