// Package docs_test holds the manual against the source tree.
package docs_test

import (
	"io/fs"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var root = os.DirFS("../..")

func readText(t *testing.T, name string) string {
	content, err := fs.ReadFile(root, name)
	require.NoError(t, err)
	return string(content)
}

// findMatches returns the first group of each match of pattern.
func findMatches(pattern, text string) (groups []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		groups = append(groups, match[1])
	}
	return groups
}

func listAnchors(text string) (anchors []string) {
	punctuation := regexp.MustCompile(`[^\pL\pN_ -]`)
	for _, heading := range findMatches(`(?m)^#+ (.*)`, text) {
		anchors = append(anchors, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading), ""), " ", "-"))
	}
	return anchors
}

func TestLinksResolveInThePackagedManual(t *testing.T) {
	packaged := strings.Fields(findMatches(`(?m)^documents=\((.*)\)`, readText(t, "deploy/release.sh"))[0])
	pages, err := fs.Glob(root, "docs/*.md")
	require.NoError(t, err)
	for _, page := range append(pages, "README.md", "KNOWN_ISSUES.md", "CHANGELOG.md", "scenarios/README.md", "journal/README.md") {
		for _, link := range findMatches(`\]\(([^):]+)\)`, readText(t, page)) {
			target, anchor, hasAnchor := strings.Cut(link, "#")
			if target = path.Join(path.Dir(page), target); link[0] == '#' {
				target = page
			}
			isPackaged := slices.ContainsFunc(packaged, func(prefix string) bool { return strings.HasPrefix(target+"/", prefix+"/") })
			assert.True(t, isPackaged, "%s links to %s, which deploy/release.sh omits", page, target)
			if _, err := fs.Stat(root, target); assert.NoError(t, err, page) && hasAnchor {
				assert.True(t, slices.Contains(listAnchors(readText(t, target)), anchor), "%s links to %s, which has no such heading", page, link)
			}
		}
	}
}

func TestKnownIssuesMatchTheExpectedFailures(t *testing.T) {
	expectedFailures, testNames := map[string]bool{}, map[string]bool{}
	require.NoError(t, fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(name, "_test.go") {
			source := readText(t, name)
			for _, bug := range findMatches(`known issue (\w+_\w+)`, source) {
				expectedFailures[bug] = true
			}
			for _, testName := range findMatches(`(?m)^func (Test\w+)`, source) {
				testNames[testName] = true
			}
		}
		return err
	}))
	text := readText(t, "KNOWN_ISSUES.md")
	assert.ElementsMatch(t, slices.Collect(maps.Keys(expectedFailures)), findMatches("(?m)^\\| `(\\w+)` \\|.*`Test", text))
	for _, testName := range findMatches("`(Test\\w+)", text) {
		assert.True(t, testNames[testName], "KNOWN_ISSUES.md names %s, which does not exist", testName)
	}
}
